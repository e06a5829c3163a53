# Sound archivists fail audits on slow links

**Who found it.** A separate test of the core.

**How it showed.** At 2 Mbit/s with no fault, each of four peers warned two or three times in seven epochs that it may have lost files. At 1 Mbit/s `status` showed 150 places of 200.

**The cause.** `archive/audit.rs` asks for a stripe of up to 1 MB three times, 3 s apart, whatever the peer's pace.

**The fix.** None yet, and no test. That gap could grow by `pace::slowness`, as the archive's other timeouts do. A lost disk would then be found later on such links.
