"""What the processor, the disk and the network of a machine sustain without the product."""
import concurrent.futures
import contextlib
import os
import random
import time

import network

CPU_SECONDS = 1
DISK_BYTE_COUNT = 256 << 20
STREAM_COUNT = 8


def measure_cpu_speed():
    """Returns the iterations of a fixed loop per second on one core. Only ratios between machines have a meaning."""
    start_time, iteration_count = time.monotonic(), 0
    while time.monotonic() < start_time + CPU_SECONDS:
        sum(range(10_000))
        iteration_count += 1
    return iteration_count / (time.monotonic() - start_time)


def measure_disk_rate(path, byte_count):
    """Returns the bytes per second of sequential writes, with a sync after every 4 MiB."""
    start_time = time.monotonic()
    with open(path, "wb", buffering=0) as file:
        for index in range(byte_count // network.MAX_BYTE_COUNT):
            file.write(network.PAYLOAD)
            if index % 4 == 3:
                os.fdatasync(file.fileno())
    seconds = time.monotonic() - start_time
    path.unlink()
    return byte_count / seconds


def measure_network_rate(host_names, start_time, seconds):
    """Returns the bytes per second that arrive from random hosts over bare TCP, while all machines do the same.

    The first and last fifth do not count, because the machines do not start at the same instant.
    """
    client = network.TransferClient(host_names, None)

    def receive_bytes(_):
        byte_count = 0
        while time.monotonic() < start_time + seconds:
            with contextlib.suppress(OSError):
                client.transfer_bytes(random.choice(host_names), network.MAX_BYTE_COUNT)
                if 0.2 <= (time.monotonic() - start_time) / seconds < 0.8:
                    byte_count += network.MAX_BYTE_COUNT
        return byte_count
    time.sleep(max(0, start_time - time.monotonic()))
    with concurrent.futures.ThreadPoolExecutor(STREAM_COUNT) as pool:
        return sum(pool.map(receive_bytes, range(STREAM_COUNT))) / (0.6 * seconds)


def measure_machine(machine):
    site, start_time = machine.site, time.monotonic()
    record = {"core_count": os.cpu_count(), "cpu_speed": measure_cpu_speed()}
    if machine.role == "storage":
        byte_count = max(4 << 20, round(DISK_BYTE_COUNT * site.window_seconds / 60))
        record["disk_rate"] = measure_disk_rate(machine.data_directory / "calibration", byte_count)
        host_names = [entry["name"] for entry in site.list_machines("storage") if entry["name"] != machine.name]
        record["network_rate"] = measure_network_rate(host_names, start_time + site.window_seconds / 10,
                                                      site.window_seconds / 5)
    machine.append_record("calibration", **record)
