#!/usr/bin/env python3
"""Runs one machine's share of a whole trial, unattended: see docs/capacity.md. fleet_table.py reads what it leaves.

The machines measure their limits, found a cluster, store an album's copies, and take a load in steps. They agree on its start
through that cluster. Give each the same arguments but for --machine, which counts the hosts and then the clients.
"""

import argparse
import contextlib
import json
import lzma
import os
import re
import resource
import signal
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

import fleet
import machine

SAMPLE_SECONDS = 5
PATIENCE_SECONDS = 90
LEAD_SECONDS = 8
DRAIN_SECONDS = 10
MOST_LOG_LINES = 60
METRICS = re.compile(
    r"^driftwood_((?:refusals|effects|function_cpu|function_backlog|lag_seconds|store_pulled|store_read_bytes|continuation_shipped"
    r"|consensus_(?:terms|commit|batch)|transport_(?:connections|requests)|modules_fallback|shards_unreachable)\S*) (\S+)$", re.M)
PHASES = re.compile(r"^(\S+) DEBUG PhaseTimes.*?: (send|attempt|task) (\S+) (.*)")


class Trial:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.fleet = fleet.Fleet(options)
        self.hosts = options.hosts.split(",")
        self.door = self.fleet.nodes[options.machine * options.each % len(self.fleet.nodes)]
        self.trust = ssl.create_default_context(cafile=options.certs / "ca.pem") if options.certs else None
        self.album = ["--album", options.album, "--objects", options.objects * len(self.fleet.nodes)]

    def note(self, **facts: object) -> None:
        with open(self.options.dir / "notes.jsonl", "a") as file:
            file.write(json.dumps(facts) + "\n")

    def reached(self, stage: str) -> None:
        self.note(stage=stage, second=round(time.time(), 1))

    def request(self, method: str, path: str, body: str = "") -> str:
        headers = {"Authorization": "Bearer " + self.fleet.secret("token")}
        request = urllib.request.Request(self.fleet.url(self.door) + path, body.encode() or None, headers, method=method)
        with urllib.request.urlopen(request, timeout=4, context=self.trust) as reply:
            return str(reply.read().decode())

    def insist(self, method: str, key: str, body: str = "", patience: float = 3 * PATIENCE_SECONDS) -> str:
        deadline = time.time() + patience
        while True:
            try:
                return self.request(method, f"/load/trial/{key}", body)
            except OSError:
                if time.time() > deadline:
                    raise
                time.sleep(0.5)

    def load(self, *arguments: object, patience: float = PATIENCE_SECONDS) -> str:
        store = f"-Djavax.net.ssl.trustStore={self.options.certs}/trust.p12 -Djavax.net.ssl.trustStorePassword=public"
        command = map(str, [self.options.release / "bin/driftwood", "load", *arguments])
        trust = {"JAVA_TOOL_OPTIONS": store} if self.options.certs else {}
        return subprocess.run(list(command), env=os.environ | trust, stdout=subprocess.PIPE, text=True, timeout=patience, check=True).stdout

    def run(self) -> None:
        """Does everything. The nodes go on running afterwards."""
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        # A cluster that never forms must not keep its machines waiting.
        signal.alarm(3 * PATIENCE_SECONDS)
        self.reached("began")
        limit = self.probe()
        self.reached("probed")
        threading.Thread(target=self.sample, daemon=True).start()
        cluster = self.options.dir / "cluster.json"
        cluster.write_text(self.fleet.description())
        if self.fleet.here:
            if self.options.machine == 0:
                threading.Thread(target=self.fleet.init, daemon=True).start()
            self.fleet.start()
            self.reached("started")
            self.load("stock", cluster, *self.album, "--at-once", 4, "--part", f"{self.options.machine}/{len(self.hosts)}")
            self.reached("stocked")
            self.insist("PUT", str(self.options.machine), str(limit))
        if self.options.machine == 0:
            self.insist("PUT", "plan", json.dumps(self.plan()))
        plan = json.loads(self.insist("GET", "plan"))
        signal.alarm(0)
        self.note(plan=plan)
        seconds = sum(length for _, length in plan["steps"])
        if self.fleet.here:
            self.options.seconds = self.options.churn
            self.options.start = plan["start"] + seconds - self.options.churn
            self.fleet.churn()
            time.sleep(plan["start"] + seconds + DRAIN_SECONDS - time.time())
        else:
            steps = ",".join(f"{rate}x{length}" for rate, length in plan["steps"])
            part = f"{self.options.machine - len(self.hosts)}/{self.options.clients}"
            print(self.load("run", cluster, self.options.dir / "load", *self.album, "--part", part, "--start", plan["start"],
                            "--steps", steps, "--read-back", self.options.read_back, patience=seconds + PATIENCE_SECONDS))
        self.reached("ended")

    def probe(self) -> float:
        """Returns how many requests of the mix this machine does in a second with native codecs and nothing else."""
        network = 0.0
        if self.fleet.here:
            port = self.options.port + 2 * self.options.each
            machine.discard_one_stream(self.hosts[self.options.machine], port)
            network = machine.network_mib_a_second(self.hosts[(self.options.machine + 1) % len(self.hosts)], port, 10)
        disk = machine.disk_mib_a_second(self.options.dir)
        native_ms = float(self.load("time", self.options.album, "--checkout", self.options.checkout))
        cores = len(os.sched_getaffinity(0))
        self.note(hardware={"processor": machine.processor(), "cores": cores, "native_ms": native_ms, "disk": disk, "network": network})
        return 1000 * cores / native_ms

    def plan(self) -> dict[str, object]:
        """It goes ahead without machines that have not stored their share in time. Calls for their objects then count as wrong."""
        deadline, limits = time.time() + PATIENCE_SECONDS, []
        for index in range(len(self.hosts)):
            with contextlib.suppress(OSError):
                limits.append(float(self.insist("GET", str(index), patience=deadline - time.time())))
        limit = sum(limits) / len(limits) * len(self.hosts)
        start = int(time.time() + LEAD_SECONDS) // SAMPLE_SECONDS * SAMPLE_SECONDS + SAMPLE_SECONDS
        return {"start": start, "limit": limit, "steps": [(round(limit * share / 100), length) for share, length in self.options.steps]}

    def sample(self) -> None:
        programs, threads = machine.Tasks(), machine.Tasks()
        while True:
            time.sleep(SAMPLE_SECONDS - time.time() % SAMPLE_SECONDS)
            second = time.time()
            pids = [self.fleet.pid(node) for node in self.fleet.here if self.fleet.is_running(node)]
            used: dict[str, float] = dict(machine.counters(self.options.dir, pids, programs, threads))
            with contextlib.suppress(OSError):
                metrics = METRICS.findall(self.request("GET", "/metrics")) if pids else []
                used |= {name: round(float(value), 3) for name, value in metrics if float(value) and not re.search("_bucket|_max", name)}
            self.note(sampled=round(second, 2), used=used)

    def collect(self) -> None:
        """Writes a summary of at most --most-kib to --out, even if the run broke off. It keeps as many single calls as fit."""
        summary: dict[str, Any] = {"machine": self.options.machine, "is_client": not self.fleet.here}
        summary["notes"] = list(read_json_lines(self.options.dir / "notes.jsonl"))
        summary["results"] = [json.loads(path.read_text()) for path in self.options.dir.glob("load/results.json")]
        rows = self.read_logs(summary) if self.fleet.here else self.read_calls(summary)
        room = 1024 * self.options.most_kib
        # The choice is by a hash of the id, so every machine keeps those calls that the fullest one keeps.
        one_in = 1 << (len(rows) * 12 // room).bit_length()
        while True:
            kept = [row for row in rows if zlib.crc32(row[0].encode()) % one_in == 0]
            packed = lzma.compress(json.dumps(summary | {"one_in": one_in, "rows": kept}).encode(), preset=2)
            if len(packed) <= room or not kept:
                (self.options.out / f"machine{self.options.machine}.json.xz").write_bytes(packed)
                return
            one_in *= 2

    def read_logs(self, summary: dict[str, Any]) -> list[list[Any]]:
        """A row is an id, a kind, and its phases in tenths of a millisecond."""
        rows = []
        totals: dict[int, Counter[str]] = defaultdict(Counter)
        messages: dict[str, list[Any]] = {}
        for path in self.options.dir.glob("s*.log"):
            for line in path.read_text(errors="replace").splitlines():
                if found := PHASES.match(line):
                    second, kind, name, text = found.groups()
                    phases = {phase: round(int(micros) / 100) for phase, micros in re.findall(r"(\w+)=(\d+)", text)}
                    rows.append([short(name), kind, {phase: took for phase, took in phases.items() if took}])
                    summary["last_call"] = datetime.fromisoformat(second).timestamp()
                    totals[int(summary["last_call"]) // SAMPLE_SECONDS * SAMPLE_SECONDS].update(phases | {kind: 1})
                else:
                    messages.setdefault(re.sub(r"\[.*?\]|\w*\d\w*", "#", line)[:100], [0, line[:300]])[0] += 1
        summary |= {"phases": totals, "messages": sorted(messages.values(), reverse=True)[:MOST_LOG_LINES]}
        return rows

    def read_calls(self, summary: dict[str, Any]) -> list[list[Any]]:
        """A row is an id, when it was due, its ending, function and source, and its lag, wait and native CPU in milliseconds."""
        rows = []
        endings: dict[int, Counter[str]] = defaultdict(Counter)
        for call in read_json_lines(self.options.dir / "load/calls.jsonl"):
            endings[call["due_millis"] // 1000][call["ending"]] += 1
            source = json.loads(call["arguments"])["source"].split("/", 2)[-1]
            times = [round(call[f"{name}_micros"] / 1000) for name in ("lag", "took", "native")]
            rows.append([short(call["id"]), call["due_millis"], call["ending"], call["function"], source, *times])
        summary["endings"] = endings
        return rows


def short(invocation: str) -> str:
    """The client and the number, without the load's start and the routing suffix."""
    return invocation.partition("-")[2].partition("@")[0]


def read_json_lines(path: Path) -> Iterator[Any]:
    """A last line that is not whole is left out."""
    if path.exists():
        with open(path) as file:
            yield from (json.loads(line) for line in file if line.endswith("\n"))


def parse_steps(text: str) -> list[tuple[float, int]]:
    steps = [(float(share), int(length)) for share, length in (step.split("x") for step in text.split(","))]
    if any(share <= 0 or length <= 0 or length % SAMPLE_SECONDS for share, length in steps):
        raise argparse.ArgumentTypeError(f"a step needs a positive share, and a multiple of {SAMPLE_SECONDS} seconds")
    return steps


def main() -> None:
    actions: dict[str, Callable[[Trial], None]] = {"run": Trial.run, "collect": Trial.collect}
    parser = argparse.ArgumentParser(description=__doc__, epilog=" ".join(f"{name}: {do.__doc__}" for name, do in actions.items()))
    parser.add_argument("action", choices=actions)
    fleet.add_options(parser)
    parser.add_argument("--clients", type=int, default=1, help="machines that send the load")
    parser.add_argument("--album", type=Path, required=True, help="what `driftwood load album` made, on every machine")
    parser.add_argument("--checkout", type=Path, required=True, help="a folder that has the album's build/native")
    parser.add_argument("--objects", type=int, default=40, help="for each node")
    parser.add_argument("--steps", type=parse_steps, required=True, metavar="PERCENTxSECONDS,...", help="of the native limit")
    parser.add_argument("--churn", type=int, default=0, metavar="SECONDS", help="crash nodes during so much of the load's end")
    parser.add_argument("--read-back", type=float, default=0.01, metavar="SHARE")
    parser.add_argument("--out", type=Path, default=Path("."))
    parser.add_argument("--most-kib", type=int, default=2000)
    options = parser.parse_args()
    if options.machine is None:
        parser.error("--machine is required")
    options.set = ["reuse=off", "log.phases=on", *options.set]
    try:
        actions[options.action](Trial(options))
    except (OSError, subprocess.SubprocessError) as failure:
        sys.exit(f"machine {options.machine}: {failure} {getattr(failure, 'stdout', None) or ''}")


if __name__ == "__main__":
    main()
