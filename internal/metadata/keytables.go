package metadata

// keyTables lists, in ascending order, the tables whose keys begin with newObjectKey. Their records move with their key.
var keyTables = []byte{byte(historyTable), byte(objectTable), byte(uploadTable), byte(nullTable), byte(ticketTable)}
