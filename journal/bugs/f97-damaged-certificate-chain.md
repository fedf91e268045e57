# F97: a truncated or expired chain replaced a gateway's valid certificate

**Found by** a model-run test of HTTPS clients. The renewed file ended inside its second PEM block, or had an expired intermediate. Every handshake then
failed its verification, and `status` was healthy.

**Cause.** crypto/tls skips a PEM block that does not decode, and only the leaf's validity was checked.

**Fix.** A file with such a block is refused. Every certificate of the chain is checked, for the reload and for the warning in `status`.
A chain replaces the current one unless its first invalid certificate comes earlier. Refusing every chain with an expired certificate was not chosen:
an expired cross-signature at its end may be harmless, and would then block renewals.

**A remainder,** from a model-run test of that fix. An issuer that was filled with zeros, or lacked its `BEGIN` line, counted as text between blocks. Both are now refused, and the same test shows them.

**Not covered.** A file that ends exactly after a block is a valid, shorter chain. The gateway does not know which authorities its clients trust.

**Test.** `TestDamagedOrExpiredIssuerDoesNotReplaceValidChain` fails on f29bcb6. The original script passes.
