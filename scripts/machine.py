"""What one machine can do, and what it has done so far: for fleet_trial.py."""

import contextlib
import mmap
import os
import re
import socket
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MIB = 1 << 20
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")
PROBE_SECONDS = 1.5
PROBE_STREAMS = 8
PROBE_FILE_MIB = 256
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")

# By the first 15 characters of a thread's name, which are all that the kernel keeps.
THREAD_KINDS = {
    "guest": r"guest-\d", "jit": "C[12] Comp", "gc": "GC |G1 |VM Thread", "transport": "transport", "http": "http", "disk": "disk-",
    "raft": r"[sc]\d+-", "rocksdb": "rocksdb", "virtual": "ForkJoinPool-|carrier-", "other": "",
}


def disk_mib_a_second(folder: Path) -> float:
    """Direct reads of a MiB, several at once, as a node makes them."""
    path = folder / "disk-probe"
    with open(path, "wb") as file:
        file.write(os.urandom(16 * MIB) * (PROBE_FILE_MIB // 16))
        file.flush()
        os.fsync(file.fileno())
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    path.unlink()
    end = time.time() + PROBE_SECONDS

    def read(stream: int) -> int:
        aligned, reads = mmap.mmap(-1, MIB), 0
        while time.time() < end:
            os.preadv(descriptor, [aligned], (stream + reads * PROBE_STREAMS) % PROBE_FILE_MIB * MIB)
            reads += 1
        return reads

    with ThreadPoolExecutor(PROBE_STREAMS) as streams:
        total = sum(streams.map(read, range(PROBE_STREAMS)))
    os.close(descriptor)
    return total / PROBE_SECONDS


def discard_one_stream(host: str, port: int) -> None:
    """Takes another machine's probe of the network, in the background."""
    listener = socket.create_server((host, port))

    def discard() -> None:
        buffer = bytearray(MIB)
        with listener, listener.accept()[0] as stream:
            while stream.recv_into(buffer):
                pass

    threading.Thread(target=discard, daemon=True).start()


def network_mib_a_second(host: str, port: int, patience: float) -> float:
    """One plain stream to a machine that discards it, or 0 if that does not listen in time."""
    deadline = time.time() + patience
    while time.time() < deadline:
        with contextlib.suppress(OSError), socket.create_connection((host, port), timeout=patience) as stream:
            began, sent, block = time.time(), 0, os.urandom(MIB)
            while time.time() < began + PROBE_SECONDS:
                stream.sendall(block)
                sent += 1
            return sent / (time.time() - began)
        time.sleep(0.2)
    return 0


def processor() -> str:
    fields = dict(re.findall(r"^(model name|cpu family|model)\s*: (.*)", Path("/proc/cpuinfo").read_text(), re.M))
    return " ".join(fields.values())


class Tasks:
    """The processes or threads that have been seen, so that sums do not go back when one ends."""

    def __init__(self) -> None:
        self.seen: dict[tuple[Path, str], tuple[str, int, int]] = {}

    def read(self, folders: list[Path]) -> list[tuple[str, int, int]]:
        """Each one's name, and its user and system milliseconds."""
        for stat in (stat for folder in folders for stat in folder.glob("[0-9]*/stat")):
            with contextlib.suppress(OSError):
                name, _, rest = stat.read_text().partition("(")[2].rpartition(")")
                fields = rest.split()
                self.seen[stat, fields[19]] = name, int(fields[11]) * TICK_MS, int(fields[12]) * TICK_MS
        return [task for task in self.seen.values() if task[1] + task[2]]


def counters(folder: Path, node_pids: list[int], programs: Tasks, threads: Tasks) -> Counter[str]:
    """Milliseconds and bytes since they began, for the machine, the disk that has the folder, each program and each kind of thread."""
    used: Counter[str] = Counter()
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:]):
        used[f"cpu.{state}"] = int(ticks) * TICK_MS
    for name, user, system in programs.read([Path("/proc")]):
        used["program." + re.split(r"[/\d]", name)[0]] += user + system
    with contextlib.suppress(OSError):
        for name, user, system in threads.read([Path(f"/proc/{pid}/task") for pid in node_pids]):
            kind = next(kind for kind, pattern in THREAD_KINDS.items() if re.match(pattern, name))
            used.update({f"user.{kind}": user, f"system.{kind}": system})
        used["descriptors"] = sum(len(os.listdir(f"/proc/{pid}/fd")) for pid in node_pids)
    device = folder.stat().st_dev
    for disk in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if os.makedev(int(disk[0]), int(disk[1])) == device:
            used.update({"disk.read": int(disk[5]) * 512, "disk.written": int(disk[9]) * 512, "disk.busy": int(disk[12])})
    for link in map(str.split, Path("/proc/net/dev").read_text().splitlines()[2:]):
        used[f"sent.{link[0].rstrip(':')}"] = int(link[9])
    return used
