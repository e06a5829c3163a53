# A client that was opened with a relative folder failed after a change of directory

**Who found it.** A separate test of the recent fixes to typed input and the console.

**How it showed.** After `harborline.connect("p0")` and `os.chdir`, calls raised `Unavailable`: the client could not keep its certified height.

**The cause.** The header file is opened again by its path for each write.

**The fix.** The Rust client makes that path absolute when it starts, which serves Python too.

**Tests.** `test_a_relative_folder_outlasts_a_change_of_directory`.

**The cost.** None.
