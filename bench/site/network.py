"""The latency of bare TCP transfers from the storage machines, with the sizes of the clients' gets."""
import concurrent.futures
import contextlib
import queue
import random
import socket
import socketserver
import struct
import threading
import time

PORT = 7099
MAX_BYTE_COUNT = 1 << 20
SOCKET_TIMEOUT = 10
PAYLOAD = memoryview(random.randbytes(MAX_BYTE_COUNT))


class TransferHandler(socketserver.StreamRequestHandler):
    """Answers each 4-byte length with that many bytes."""
    disable_nagle_algorithm = True

    def handle(self):
        with contextlib.suppress(OSError):
            while len(header := self.rfile.read(4)) == 4:
                self.connection.sendall(PAYLOAD[:struct.unpack("!I", header)[0]])


class TransferServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 128


def serve_transfers(_machine):
    TransferServer(("", PORT), TransferHandler).serve_forever()


def select_size():
    """Follows machine.SMALL_SIZES."""
    return random.randint(48 << 10, 256 << 10) if random.random() < 0.6 else random.randint(256 << 10, MAX_BYTE_COUNT)


class TransferClient:
    """Writes one row per transfer to file, like `restripe bench run --samples`."""

    def __init__(self, host_names, file):
        self.idle_connections = {name: queue.SimpleQueue() for name in host_names}
        self.file, self.file_lock = file, threading.Lock()

    def transfer_bytes(self, host_name, byte_count):
        try:
            connection = self.idle_connections[host_name].get_nowait()
        except queue.Empty:
            connection = socket.create_connection((host_name, PORT), SOCKET_TIMEOUT)
        connection.sendall(struct.pack("!I", byte_count))
        remaining = memoryview(bytearray(byte_count))
        while remaining:
            if not (received_count := connection.recv_into(remaining)):
                raise ConnectionError(f"{host_name} closed the connection")
            remaining = remaining[received_count:]
        self.idle_connections[host_name].put(connection)

    def open_connection(self, host_name):
        with contextlib.suppress(OSError):
            self.transfer_bytes(host_name, MAX_BYTE_COUNT)

    def measure_transfer(self, operation, scheduled_time):
        byte_count, outcome = select_size(), "ok"
        try:
            self.transfer_bytes(random.choice(list(self.idle_connections)), byte_count)
        except OSError:
            outcome = "refused"
        milliseconds = 1000 * (time.time() - scheduled_time)
        with self.file_lock:
            self.file.write(f"{scheduled_time:.3f},{operation},{byte_count},{milliseconds:.3f},{outcome}\n")


def measure_transfers(machine, operation, rate, seconds):
    """Starts transfers at Poisson arrivals, from all storage machines outside the rack that will be lost."""
    site = machine.site
    host_names = [entry["name"] for entry in site.list_machines("storage") if entry["rack"] != site.lost_rack]
    with open(machine.data_directory / "records" / f"{operation}.csv", "a", buffering=1) as file:
        client = TransferClient(host_names, file)
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            pool.map(client.open_connection, host_names)
        with concurrent.futures.ThreadPoolExecutor(128) as pool:
            scheduled_time = time.time()
            end_time = scheduled_time + float(seconds)
            while (scheduled_time := scheduled_time + random.expovariate(float(rate))) < end_time:
                time.sleep(max(0, scheduled_time - time.time()))
                pool.submit(client.measure_transfer, operation, scheduled_time)
