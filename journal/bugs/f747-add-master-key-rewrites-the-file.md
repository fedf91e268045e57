# F747: `add-master-key` deleted a key in a comment, and replaced a symbolic link

- **Found by** a model-run test of typed files, `add_master_key_rewrites_the_file.py`.
- **Cause.** The command encoded the parsed keys again, and renamed the result over the path.
- **Fix.** It appends one line to the file's text, and replaces the link's target. A dangling link is an error, because its volume may be unmounted.
- **Test.** `TestAddMasterKeyKeepsTheTextAndTheLink`.
- **Cost.** None.
