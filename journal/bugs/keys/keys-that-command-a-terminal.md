# A rival's key commanded a terminal

**How it showed.** `list` printed a key with U+009B and U+009D, which are CSI and OSC to a terminal. So did `--json`, for values too, and the messages that name a key.

**The cause.** Keys may hold any character but an ASCII control, and each command chose what to escape.

**The fix.** All that the commands print passes through `terminal::printable`, which spells controls, marks of direction and all else that has no shape as JSON would. So `--json` keeps its meaning.
To refuse such keys would change which blocks are valid.

**The test.** `a_rivals_key_cannot_command_a_terminal`, over eight commands.

**The cost.** `book-csv` prints such a key escaped, and so not as it was in the file.

**What was tried against it.** A key with U+009B and U+202E went through `history`, `book`, `release`, `receipt` and `list`, and through an audit, an export and its `verify`. None printed either, and no `peer.log` had the first.
By reading, only the two macros, the answers of the desk and `book-csv` print what a rival wrote, and names and addresses can hold no control. A line feed in a value is left as it is.
