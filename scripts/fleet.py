#!/usr/bin/env python3
"""Runs one machine's share of a large trial cluster from an unpacked release: see docs/capacity.md.

Give every machine the same arguments but for --machine. They then agree on names, ports and crashes without talking.
Without --certs, nodes speak plain text, so use a network that you trust.
"""

import argparse
import contextlib
import hashlib
import json
import math
import os
import random
import signal
import ssl
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

FIRST_PORT = 7400
SEEDS = 3
ABSENCE_SECONDS = 30

Report = Callable[[dict[str, object]], None]


@dataclass
class Node:
    name: str
    machine: int
    slot: int
    host: str
    first_port: int
    rack: str

    @property
    def http(self) -> str:
        return f"{self.host}:{self.first_port + 2 * self.slot}"

    @property
    def peer(self) -> str:
        return f"{self.host}:{self.first_port + 2 * self.slot + 1}"


class Fleet:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.nodes = [
            Node(f"s{machine * options.each + slot}", machine, slot, host, options.port, f"r{machine % options.racks}")
            for machine, host in enumerate(options.hosts.split(","))
            for slot in range(options.each)
        ]
        self.here = [node for node in self.nodes if node.machine == options.machine]

    def secret(self, purpose: str) -> str:
        return hashlib.sha256(purpose.encode() + self.options.secret_file.read_bytes()).hexdigest()

    def url(self, node: Node) -> str:
        return f"{'https' if self.options.certs else 'http'}://{node.http}"

    def tls_settings(self, node: Node) -> dict[str, str]:
        if not self.options.certs:
            return {"tls.plaintext": "peers,clients"}
        files = {"tls.ca": "ca.pem", "tls.certificate": f"nodes/{node.name}.pem", "tls.key": f"nodes/{node.name}.key"}
        return {setting: str(self.options.certs.resolve() / file) for setting, file in files.items()}

    def is_ready(self, node: Node) -> bool:
        trust = ssl.create_default_context(cafile=self.options.certs / "ca.pem") if self.options.certs else None
        try:
            with urllib.request.urlopen(f"{self.url(node)}/v1/health", timeout=2, context=trust):
                return True
        except OSError:
            return False

    def description(self) -> str:
        nodes = [{"name": n.name, "role": "storage", "rack": n.rack, "url": self.url(n)} for n in self.nodes]
        return json.dumps({"token": self.secret("token"), "nodes": nodes})

    def describe(self) -> None:
        """Print the cluster.json that `driftwood load` takes."""
        print(self.description())

    def start(self) -> None:
        """Start this machine's nodes, and print when all of them served, in seconds since 1970."""
        for node, process in [(node, self.launch(node)) for node in self.here]:
            self.await_ready(node, process)
        print(f"{time.time():.1f}")

    def init(self) -> None:
        """Found the cluster: once, on one machine, while every machine's first start waits."""
        command = [self.options.release / "bin/driftwood", "init", "--url", self.url(self.nodes[0]), "--wait", "600"]
        authority = {"DRIFTWOOD_CA": str(self.options.certs / "ca.pem")} if self.options.certs else {}
        subprocess.run(command, env=os.environ | authority | {"DRIFTWOOD_TOKEN": self.secret("token")}, check=True)

    def kill(self) -> None:
        """End this machine's nodes with SIGKILL."""
        for node in self.here:
            self.end(node)

    def churn(self) -> None:
        """Crash 2% of all nodes each minute, from --start for --seconds, and print this machine's faults.jsonl."""
        interval = 60 / (0.02 * len(self.nodes))
        self.plan_crashes(self.options.start, self.options.seconds, interval, lambda fault: print(json.dumps(fault), flush=True))

    def plan_crashes(self, start: int, seconds: int, interval: float, report: Report) -> None:
        victims = random.Random(self.secret("victims")).sample(self.nodes, len(self.nodes))
        for turn in range(math.ceil(seconds / interval)):
            if (victim := victims[turn % len(victims)]) in self.here:
                self.plan_crash(victim, start + turn * interval, ABSENCE_SECONDS, report)

    def plan_crash(self, node: Node, second: float, absence: float, report: Report) -> None:
        threading.Timer(second - time.time(), lambda: report(self.crash(node, absence))).start()

    def watch(self) -> None:
        """Print what each node here, and the whole machine, has used: every 5 s for --seconds, as CSV."""
        tick_ms = 1000 // os.sysconf("SC_CLK_TCK")
        end = time.time() + self.options.seconds
        print("second,name,cpu_ms,threads,resident_mib,descriptors")
        while time.time() < end:
            time.sleep(5 - time.time() % 5)
            now = round(time.time())
            user, nice, system, _, _, irq, soft_irq = map(int, Path("/proc/stat").read_text().split()[1:8])
            print(f"{now},m{self.options.machine},{(user + nice + system + irq + soft_irq) * tick_ms},,,")
            for node in self.here:
                try:
                    process = Path("/proc", str(self.pid(node)))
                    stat = (process / "stat").read_text().rsplit(")")[-1].split()
                    cpu_ms = (int(stat[11]) + int(stat[12])) * tick_ms
                    resident = int(stat[21]) * os.sysconf("SC_PAGESIZE") >> 20
                    print(f"{now},{node.name},{cpu_ms},{stat[17]},{resident},{len(os.listdir(process / 'fd'))}")
                except OSError:
                    pass
            print(end="", flush=True)

    def evict(self) -> None:
        """Keep this machine's objects out of the page cache for --seconds, as a full disk's would be."""
        files = [file for node in self.here for file in (self.options.dir / node.name / "objects").rglob("*")]
        end = time.time() + self.options.seconds
        while time.time() < end:
            for path in files:
                with contextlib.suppress(OSError), open(path) as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            time.sleep(0.5)

    def crash(self, node: Node, absence: float) -> dict[str, object]:
        began = time.time()
        self.end(node)
        time.sleep(absence)
        self.await_ready(node, self.launch(node))
        return {"start": began, "end": time.time(), "kind": "kill", "nodes": [node.name]}

    def launch(self, node: Node) -> subprocess.Popen[bytes]:
        settings = {
            "name": node.name,
            "rack": node.rack,
            "data_dir": node.name,
            "peer.address": node.peer,
            "http.listen": node.http,
            "cluster.seeds": ",".join(seed.peer for seed in self.nodes[:: self.options.each][:SEEDS]),
            "cluster.founding_nodes": len(self.nodes),
            "cluster.secret": self.secret("cluster"),
            "auth.token": self.secret("token"),
            "auth.access_key": "admin",
            "auth.secret_key": self.secret("key"),
        } | self.tls_settings(node) | dict(setting.split("=", 1) for setting in self.options.set)
        config = self.options.dir / f"{node.name}.properties"
        config.touch(mode=0o600)
        config.write_text("".join(f"{key} = {value}\n" for key, value in settings.items()))
        cores = sorted(os.sched_getaffinity(0))
        share = self.options.cores or max(1, len(cores) // self.options.each)
        if self.options.each * share % len(cores) and self.options.each * share > len(cores):
            raise SystemExit(f"{self.options.each} nodes of {share} cores would share {len(cores)} unevenly")
        pinned = [cores[(node.slot * share + i) % len(cores)] for i in range(share)]
        command = ["taskset", "-c", ",".join(map(str, pinned))]
        command += [self.options.release / "bin/driftwood", "node", "--config", config]
        with open(self.options.dir / f"{node.name}.log", "a") as log:
            child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        partial = self.options.dir / f"{node.name}.pid.partial"
        partial.write_text(str(child.pid))
        partial.rename(partial.with_suffix(""))
        return child

    def await_ready(self, node: Node, process: subprocess.Popen[bytes]) -> None:
        while not self.is_ready(node):
            if process.poll() is not None:
                raise SystemExit(f"{node.name} has ended; see its log in {self.options.dir}")
            time.sleep(0.5)

    def pid(self, node: Node) -> int:
        return int((self.options.dir / f"{node.name}.pid").read_text())

    def is_running(self, node: Node) -> bool:
        try:
            return f"{node.name}.properties".encode() in Path(f"/proc/{self.pid(node)}/cmdline").read_bytes()
        except OSError:
            return False

    def end(self, node: Node) -> None:
        if self.is_running(node):
            os.kill(self.pid(node), signal.SIGKILL)
        while self.is_running(node):
            time.sleep(0.1)


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hosts", required=True, help="every machine that runs nodes, with commas between")
    parser.add_argument("--secret-file", type=Path, required=True, help="random bytes, the same on every machine")
    parser.add_argument("--certs", type=Path, help="a folder that `driftwood certs` made for the nodes s0, s1 and so on")
    parser.add_argument("--machine", type=int, help="this one's place among the hosts, from 0")
    parser.add_argument("--each", type=int, default=1, help="nodes on each machine")
    parser.add_argument("--cores", type=int, help="pin each node to so many, in turn; default: an even share")
    parser.add_argument("--racks", type=int, default=6)
    parser.add_argument("--release", type=Path, default=Path("/opt/driftwood"))
    parser.add_argument("--dir", type=Path, default=Path("."), help="for the nodes' data and logs")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting for every node")
    parser.add_argument("--port", type=int, default=FIRST_PORT, help="the first of two for each node of a machine")


def main() -> None:
    methods = (Fleet.describe, Fleet.start, Fleet.init, Fleet.kill, Fleet.churn, Fleet.watch, Fleet.evict)
    actions = {action.__name__: action for action in methods}
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:9} {action.__doc__}" for name, action in actions.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("action", choices=actions)
    add_options(parser)
    parser.add_argument("--start", type=int, default=0, metavar="SECOND", help="since 1970")
    parser.add_argument("--seconds", type=int, default=60)
    options = parser.parse_args()
    actions[options.action](Fleet(options))


if __name__ == "__main__":
    main()
