# F491: UploadPart got NoSuchUpload while its bucket was converted

- **Found by** an independent script that streams parts into a hashed bucket during its conversion: 13 of 319 parts failed, without any fault.
- **Cause.** The gateway took "key moved" from the home of a part as proof that the upload had ended, because a home keeps a record of every upload that it has exported. But the destination of a conversion also refuses its own keys between the chunks of a batch, and exports none of them. The model test moves keys only between ranges.
- **Fix.** The gateway infers nothing from that refusal. It asks the owner, which waits for the batch, and registers the same row again if the upload exists.
- **Test.** `TestPartWaitsForAnImportIntoItsHome`.
