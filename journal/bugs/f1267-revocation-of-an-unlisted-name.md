# F1267: a name without a listed certificate could not be revoked

- **Found by** a model-run test of the operator's tools.
- **How it showed.** A certificate that was issued after a backup still worked after the restore, and `credentials revoke NAME` changed nothing.
- **Cause.** The command sent the name only if the list had it, and a restore or a rotation removes entries from the list.
- **Fix.** At level 5 it revokes every valid name. If none of its certificates is listed, it says so and still exits with 1: a success after a typing error would leave the intended certificate valid unnoticed.
- **Test.** `TestRevocationOfAnUnlistedNameTakesEffect`.
- **Cost.** A typing error adds one entry to the revoked serial numbers.
