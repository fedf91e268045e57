# F1605: exchanged files during a change of roles left the former certificate valid (partly open)

- **Found by** a model-run test of the fix of [F1462](f1462-wrong-file-spares-a-certificate.md).
- **Symptom.** A host lost its gateway role, and it and another node got each other's files. It was corrected first, and its former certificate still ran a gateway.
- **Cause.** The root revoked nothing while a third node had the new certificate, and then dropped its only record of the former one.
- **Fix.** A third node with the new certificate prevents the revocation only if that may be its own. From level 5 the name in the certificate decides that.
- **Cost.** None.
- **Open.** If the third node runs with the *former* certificate, a revocation would cut it off, so none takes place, then or later. A fix needs a record of postponed revocations, which was not built.
- **Tests.** `TestExchangeOfFilesRevokesTheReplacedCertificate`; `TestReplacedCertificateOfARunningNodeIsNotRevoked` has the expected failure. The scripts of F1605, F1462 and F1381 pass.
