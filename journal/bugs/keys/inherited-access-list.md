# On macOS a secret's file was open to others for a moment

**Found by** reading. A file inherits its folder's access list whatever its mode, and the list was cleared only once the file existed. Another user who opened the file in between kept the handle, and could read the secret that followed. New folders kept their inherited lists for good.

**Options.** `openx_np` takes a list at creation, but needs unsafe code and has no binding. Clearing the folder's own list would change a folder that is the user's.

**Fix.** Where the folder's list grants anything, the file is made in a new subfolder whose list has been cleared, and is then renamed into place, which inherits nothing. Each folder that the program makes loses its inherited list while still empty.

**What was checked.** `a_file_that_is_made_aside_is_private_replaces_nothing_and_leaves_nothing` runs that path on Linux, and the macOS code is type-checked. Nothing has run on macOS, so no test shows the old fault.
