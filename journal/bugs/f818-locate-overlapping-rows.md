# F818: `object locate` reported overlapping rows of an encrypted object

- **Found by** a model-run review, `locate_reports_overlapping_rows.py`.
- **Symptom.** Each row ended after the start of the next, and the last beyond the object's size.
- **Cause.** It paired the plaintext offset with the ciphertext length.
- **Fix.** It uses `Piece.GetLength`, as reads do. The other users of `Extent.Length` count stored bytes.
- **Cost.** None.
- **Test.** `TestEncryption` (`checkRowRanges`).
