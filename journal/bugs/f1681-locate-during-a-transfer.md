# F1681: `object locate` failed while its key was transferred

**Found by** a model-run test of the operator's commands during splits of key ranges.

**How it showed.** Without a fault, the command exited with 1 and "the key is being transferred to another tablet". GETs of the key succeeded.

**Cause.** `LocateObject` asked the key's tablet once, and did not fetch the bucket again after `ErrKeyMoved`.

**Fix.** It repeats both calls every 20 ms, within the command's timeout. No other administrative command reads a single key from a tablet, and `object damaged` already repeated its scan.

**Test.** `TestContentsStayUsableAfterTheirKeysMove/locate`.

**Cost.** The command waits for the transfer.
