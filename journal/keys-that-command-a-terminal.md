# A rival's key commanded a terminal

**How it showed.** `list` printed a key with U+009B and U+009D, which are CSI and OSC to a terminal. So did `--json`, for values too, and the messages that name a key.

**The cause.** Keys may hold any character but an ASCII control, and each command chose what to escape.

**The fix.** All that the commands print passes through `terminal::printable`, which spells controls, marks of direction and all else that has no shape as JSON would. So `--json` keeps its meaning.
To refuse such keys would change which blocks are valid.

**The test.** `a_rivals_key_cannot_command_a_terminal`, over eight commands.

**The cost.** `book-csv` prints such a key escaped, and so not as it was in the file.
