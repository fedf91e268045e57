# F1645: an import took this store for versitygw

**Found by** a model-run test of the fixes of F1540 and F1543.

**How it showed.** A bucket was imported from versitygw, and later from the cluster into another bucket. Both commands failed its keys with `lacks the default retention`, or did not copy one and reported `does not list the order`.

**Cause.** Those checks take a ULID as a version ID for a sign of versitygw, because a proxy can replace the `Server` header. But an import keeps version IDs.

**Fix.** The response to GetBucketVersioning has the header `x-amz-restripe-store`. For such a source the importer trusts the listed order and the versions' own locks.

**Rejected.** Recognizing versitygw by `Server` alone, or this store by the lack of that header: behind a proxy, a needless report would become a silent loss of protection.

**Test.** A scenario of `TestImportKeepsProtection`.

**Cost.** One header in one response. A source that runs an earlier release lacks it, and gets the reports until its gateways are upgraded.
