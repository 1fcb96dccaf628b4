# deploy-publishes-a-denied-folder: `deploy` published a folder that `.htaccess` denied

**Found by** an independent tester who tried public bug reports.

**Showed.** With `Require all denied`, it exited 0.

**Cause.** It searched for a few spellings of a password. It also missed text in UTF-16, past 1 MiB, or after a `#` in a string.

**Fix.** Any directive about access is refused, unless it lets everyone in. So is a file that can't be searched, a file that another host's ignore list covers, and PHP source.

**Test.** `TestADeployRefusesAFolderThatAnotherHostWouldProtect` in `internal/cli`.

**Cost.** A stock `.htaccess` that denies only hidden files must be taken out of the folder.
