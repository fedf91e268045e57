# F1313: integer flags took a leading zero for octal

- **Found by** a model-run review.
- **Symptom.** `--tablets 010` meant 8, and `--s3-port 07000` meant 3584.
- **Cause.** pflag parses integers with base prefixes.
- **Fix.** Every integer flag is decimal.
- **Cost.** Hexadecimal values are refused.
- **Test.** `TestIntegerFlagsAreDecimal`.
