# F1300: the repeated completion of an imported upload got `NoSuchUpload` or another ETag

- **Found by** a model's comparison of the local and the foreign completion for [F805](f805-repeated-completion-after-move.md), and shown by `TestRanges/EqualAnswers`.
- **Symptom.** If the imported ETag was not the one of the parts, a repetition got 404. After a move of the key it got 200 with the ETag of the parts, which the version does not have.
- **Cause.** The local receipt held the imported ETag and the foreign one the computed ETag. Both were compared with the computed one, and answered with it.
- **Fix.** Every receipt holds the computed ETag. Its hash covers an imported ETag that differs, and the answer has that one.
- **Cost.** None.
