# F620: a request with Signature Version 2 could be replayed at any time

The gateway took the time of a request from the header `x-amz-date`. A query parameter of that name replaced the header in the string to sign.
Whoever had seen one request could move its date into the query, send the current time in the header, and repeat it until the key was revoked. A test read an object with a request that was a day old.

No client sends that parameter with an `Authorization` header of Version 2, so it is now refused. Version 2 had not been released.
