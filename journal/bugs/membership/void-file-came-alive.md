# A resolution's void file became valid later

Found by a separate test of the operator's tools.

**How it showed.** A file from before a restore was signed again, and `submit` refused it. After the next resolution, anyone could submit it.

**The cause.** A file has a resolution's number, which a restore starts again. `sign` never compared that with the log's.

**The fix.** `sign` refuses a file whose number is not the log's next, and `show` calls it void. The test is `no_one_signs_a_resolutions_file_that_is_not_the_logs_next`.

**The cost.** One more query. Release 9647447a still signs such a file.
