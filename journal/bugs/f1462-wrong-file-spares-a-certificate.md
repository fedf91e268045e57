# F1462: a wrong file during a change of roles leaves the former certificate valid

- **Found by** a model-run test of the fix of [F1381](f1381-wrong-file-revokes-certificates.md), which has caused it.
- **Symptom.** A host lost its gateway role, restarted with another host's file, and then got its own. Its former certificate still ran a gateway.
- **Cause.** Both changes involve a foreign name, so neither revokes, and the first overwrites the former serial number.
- **Fix.** While a node runs with a foreign certificate, its record keeps the last one of its own (`LastOwnCertificate`), and the next own one is compared with that. A new disk inherits it. It has the name too, so an exchange of names revokes nothing.
- **Cost.** A field of level 5, which is absent from the record of a node with its own file.
- **Tests.** `TestChangeOfRolesRevokesTheReplacedCertificate`, `TestNewDiskWithAWrongFileKeepsTheOwnCertificate`, `TestExchangeOfNamesRevokesNoCertificateOfTheFormerName`. The scripts of both bugs pass.
