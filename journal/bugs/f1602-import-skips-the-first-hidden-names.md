# F1602: an import skipped the first names of a hidden directory

**Found by** a model-run test of the fix of F1240, with SeaweedFS 4.18.

**How it showed.** Exit code 0 without the keys of `d/.uploads/` whose next name is one space, or begins with a tab.

**Cause.** SeaweedFS lists that directory only for a `start-after` within it. That was the prefix and a space, because rclone repeats a control character as invalid XML.

**Fix.** It is the prefix and the byte 1, and is sent only if a HEAD finds the directory, which that of rclone does not. A name of that single byte is still skipped.

**Test.** A scenario of `TestImportFindsKeysThatRecursiveListingsHide`.

**Cost.** One HEAD request for each hidden directory.
