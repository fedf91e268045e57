#!/usr/bin/env python3
"""A raised bandwidth limit has almost no effect on new transfers while one earlier transfer of the customer is running.

Promise: docs/guide/customers.md: transfers slow down "above the bandwidth" that `customer set --bandwidth` has set.
Trigger: a download starts at a limit of 1 Mbit/s, and the operator then raises the limit to 80 Mbit/s.
What happens: a download that starts 3 s after the change gets about 2 Mbit/s, for as long as the earlier one runs on that
gateway. The earlier one stays slow too, and so can last for hours.
Cause: internal/gateway/s3/auth/limits.go, NewByteLimiter captures the customer's limits when the request starts, and
internal/cluster/usage/limiter.go, addWaiter stores each waiter's captured limit in the token bucket that all share.
Control: the earlier download is closed before the change.
"""
import threading
from access_common import *

OBJECT_SIZE, NEW_LIMIT_MBIT, MEASUREMENT_SECONDS = 96 * MIB, 80, 6


class Download:
    def __init__(self, client, path):
        self.byte_count, self.is_stopped = 0, False
        target, headers = client.sign_request("GET", path)
        self.connection = http.client.HTTPConnection(client.host, timeout=40)
        self.connection.request("GET", target, None, headers)
        self.thread = threading.Thread(target=self.read_body, daemon=True)
        self.thread.start()

    def read_body(self):
        response = self.connection.getresponse()
        while not self.is_stopped and (data := response.read1(64 * KIB)):
            self.byte_count += len(data)
        response.close()
        self.connection.close()

    def stop_reading(self):
        self.is_stopped = True
        self.thread.join()


enter_sandbox()
cluster = start_small_cluster()
client = create_key(cluster, "acme")
require_status(client.send("PUT", "/backups"), 200)
require_status(client.send("PUT", "/backups/archive", generate_body(1, OBJECT_SIZE)), 200)
cluster.run_admin("customer", "set", "acme", "--bandwidth", "1Mbit")
time.sleep(2)
earlier = Download(client, "/backups/archive")
time.sleep(2)
if IS_CONTROL:
    earlier.stop_reading()
cluster.run_admin("customer", "set", "acme", "--bandwidth", f"{NEW_LIMIT_MBIT}Mbit")
time.sleep(3)

earlier_byte_count, later = earlier.byte_count, Download(client, "/backups/archive")
time.sleep(MEASUREMENT_SECONDS)
later_mbit, earlier_mbit = (count * 8e-6 / MEASUREMENT_SECONDS for count in (later.byte_count, earlier.byte_count - earlier_byte_count))
finish(later_mbit + earlier_mbit > NEW_LIMIT_MBIT / 2,
       f"at a limit of {NEW_LIMIT_MBIT} Mbit/s, the new download got {later_mbit:.1f} Mbit/s, and the earlier one {earlier_mbit:.1f}")
