#!/usr/bin/env python3
"""Runs one machine's share of a trial, unattended: see docs/capacity.md. fleet_table.py reads what it leaves.

The machines found a cluster unless its nodes are running, measure their limits, store the objects, and take a load in steps. They
agree through that cluster, whose nodes go on running afterwards. Give each the same arguments but for --machine, which counts the
hosts and then the clients. Faults are timed in seconds from the load's start.
"""

import argparse
import contextlib
import json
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
from collections.abc import Callable
from pathlib import Path
from typing import Any

import fleet
import fleet_summary
import machine
from fleet_summary import SAMPLE_SECONDS

PATIENCE_SECONDS = 90
LEAD_SECONDS = 6
ON_TIME_SHARE = 0.99
VIRAL_OBJECT = ["--seed", 2, "--objects", 1]
METRICS = re.compile(r"^driftwood_(\S+) (\S+)$", re.M)


class Trial:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.fleet = fleet.Fleet(options)
        self.hosts = options.hosts.split(",")
        self.door = self.fleet.nodes[options.machine * options.each % len(self.fleet.nodes)]
        self.trust = ssl.create_default_context(cafile=options.certs / "ca.pem") if options.certs else None
        self.objects = [*(["--album", options.album] if options.album else []), "--objects", options.objects * len(self.fleet.nodes)]
        self.folder: Path = options.dir / f"trial-{options.name}"
        self.cluster = self.folder / "cluster.json"
        self.logs = [options.dir / f"{node.name}.log" for node in self.fleet.here]

    def note(self, **facts: object) -> None:
        with open(self.folder / "notes.jsonl", "a") as file:
            file.write(json.dumps(facts) + "\n")

    def reached(self, stage: str) -> None:
        self.note(stage=stage, second=round(time.time(), 1))

    def request(self, method: str, path: str, body: str = "") -> str:
        headers = {"Authorization": "Bearer " + self.fleet.secret("token")}
        request = urllib.request.Request(self.fleet.url(self.door) + path, body.encode() or None, headers, method=method)
        with urllib.request.urlopen(request, timeout=4, context=self.trust) as reply:
            return str(reply.read().decode())

    def insist(self, method: str, key: str, body: str, deadline: float) -> str:
        while True:
            try:
                return self.request(method, f"/load/trial/{key}", body)
            except OSError:
                if time.time() > deadline:
                    raise
                time.sleep(0.5)

    def tell(self, key: object, value: object) -> None:
        self.insist("PUT", f"{self.options.name}/{key}", json.dumps(value), time.time() + PATIENCE_SECONDS)

    def hear(self, trial: str, keys: list[str], patience: float = PATIENCE_SECONDS) -> list[Any]:
        """Leaves out what has not been told in time."""
        deadline, heard = time.time() + patience, []
        for key in keys:
            with contextlib.suppress(OSError):
                heard.append(json.loads(self.insist("GET", f"{trial}/{key}", "", deadline)))
        return heard

    def load(self, *arguments: object, patience: float = PATIENCE_SECONDS, niceness: int = 0) -> str:
        store = f"-Djavax.net.ssl.trustStore={self.options.certs}/trust.p12 -Djavax.net.ssl.trustStorePassword=public"
        program = (self.options.client_release or self.options.release) / "bin/driftwood"
        command = map(str, ["nice", "-n", niceness, program, "load", *arguments])
        trust = {"JAVA_TOOL_OPTIONS": store} if self.options.certs else {}
        return subprocess.run(list(command), env=os.environ | trust, stdout=subprocess.PIPE, text=True, timeout=patience, check=True).stdout

    def run(self) -> None:
        """Leaves a summary even if the trial breaks off."""
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self.folder.mkdir(parents=True)
        self.note(log_bytes={log.name: log.stat().st_size for log in self.logs if log.exists()}, nodes=len(self.logs))
        self.cluster.write_text(self.fleet.description())
        try:
            plan = self.prepare()
            seconds = sum(length for _, length in plan["steps"])
            if self.fleet.here:
                self.plan_faults(plan["start"])
                time.sleep(max(0, plan["start"] + seconds - time.time()))
                for crash in [thread for thread in threading.enumerate() if isinstance(thread, threading.Timer)]:
                    crash.join(max(0, plan["start"] + seconds + PATIENCE_SECONDS - time.time()))
            else:
                self.send(plan, seconds)
            self.scores_of(self.options.name)
            self.reached("ended")
        finally:
            signal.signal(signal.SIGINT, signal.SIG_IGN)
            packed = fleet_summary.pack(self.options.machine, self.folder, self.logs, 1024 * self.options.most_kib)
            (self.options.out / self.options.name).mkdir(parents=True, exist_ok=True)
            (self.options.out / self.options.name / f"machine{self.options.machine}.json.xz").write_bytes(packed)

    def prepare(self) -> Any:
        # A cluster that never forms must not keep its machines waiting.
        signal.signal(signal.SIGALRM, lambda *_: sys.exit(f"machine {self.options.machine}: the trial was not ready in time"))
        signal.alarm(self.options.ready_within)
        self.reached("began")
        limit = self.probe()
        self.reached("probed")
        threading.Thread(target=self.sample, daemon=True).start()
        if self.fleet.here:
            if not any(map(self.fleet.is_running, self.fleet.here)):
                if self.options.machine == 0:
                    threading.Thread(target=self.fleet.init, daemon=True).start()
                self.fleet.start()
            self.reached("started")
            if not self.options.after:
                part = ["--part", f"{self.options.machine}/{len(self.hosts)}"]
                self.load("stock", self.cluster, *self.objects, "--at-once", 4, *part, patience=self.options.ready_within)
            if self.options.viral and self.options.machine == 0:
                self.load("stock", self.cluster, *VIRAL_OBJECT)
            self.reached("stocked")
            self.tell(self.options.machine, limit)
        if self.options.machine == 0:
            self.tell("plan", self.plan())
        [plan] = self.hear(self.options.name, ["plan"], self.options.ready_within + 1)
        signal.alarm(0)
        self.note(plan=plan)
        return plan

    def probe(self) -> float:
        """Returns how many requests of the mix this machine does in a second with native codecs and nothing else, or 0 without an album."""
        if self.options.after:
            notes = fleet_summary.read_json_lines(self.options.dir / f"trial-{self.options.after}/notes.jsonl")
            hardware = next(note["hardware"] for note in notes if "hardware" in note)
        else:
            hardware = {"processor": machine.processor(), "cores": len(os.sched_getaffinity(0)), "network": 0, "native_ms": 0}
            if self.fleet.here:
                port = self.options.port + 2 * self.options.each
                machine.discard_one_stream(self.hosts[self.options.machine], port)
                hardware["network"] = machine.network_mib_a_second(self.hosts[(self.options.machine + 1) % len(self.hosts)], port, 10)
            hardware["disk"] = machine.disk_mib_a_second(self.folder)
            if self.options.album:
                hardware["native_ms"] = float(self.load("time", self.options.album, "--checkout", self.options.checkout))
        self.note(hardware=hardware)
        return float(hardware["native_ms"] and 1000 * hardware["cores"] / hardware["native_ms"])

    def plan(self) -> dict[str, object]:
        """It goes ahead without machines that have not stored their share in time. Calls for their objects then count as wrong."""
        limits = self.hear(self.options.name, [str(index) for index in range(len(self.hosts))])
        limit = sum(limits) / len(limits) * len(self.hosts)
        whole = self.options.rate or (goodput(self.scores_of(self.options.after)) if self.options.after else limit)
        start = int(time.time() + LEAD_SECONDS) // SAMPLE_SECONDS * SAMPLE_SECONDS + SAMPLE_SECONDS
        steps = [(max(1, round(whole * share / 100)), length) for share, length in self.options.steps]
        return {"start": start, "limit": limit, "whole": whole, "steps": steps}

    def plan_faults(self, start: int) -> None:
        def report(fault: dict[str, object]) -> None:
            self.note(fault=fault)

        if self.options.crashes:
            first, seconds, interval = self.options.crashes
            self.fleet.plan_crashes(start + first, seconds, interval, report)
        for node in self.fleet.here if self.options.restart_all else []:
            self.fleet.plan_crash(node, start + self.options.restart_all, 2, report)

    def send(self, plan: Any, seconds: int) -> None:
        index = self.options.machine - len(self.hosts)
        common = ["--part", f"{index}/{self.options.clients}", "--read-back", self.options.read_back]
        patience = seconds + 2 * PATIENCE_SECONDS
        if self.options.viral:
            first, length, rate = self.options.viral
            # A trickle opens its connections and warms its code, and it yields to the load that is judged. Ids have the start in them.
            steps = ["--start", plan["start"] + 1, "--steps", f"{max(1, rate // 50)}x{max(1, first - 1)},{rate}x{length}"]
            arguments = ["run", self.cluster, self.folder / "viral", *VIRAL_OBJECT, *common, *steps]
            threading.Thread(target=lambda: self.load(*arguments, patience=patience, niceness=10)).start()
        steps = ["--start", plan["start"], "--steps", ",".join(f"{rate}x{length}" for rate, length in plan["steps"])]
        try:
            print(self.load("run", self.cluster, self.folder / "load", *self.objects, *common, *steps, "--record", self.options.record,
                            patience=patience))
        finally:
            results = [json.loads(path.read_text()) for path in self.folder.glob("load/results.json")]
            self.tell(f"client-{index}", [[score["step"]["per_second"], score["endings"]] for part in results for score in part["scores"]])

    def scores_of(self, trial: str) -> list[Any]:
        return self.hear(trial, [f"client-{index}" for index in range(self.options.clients)])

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


def goodput(clients: list[list[tuple[int, dict[str, int]]]]) -> int:
    """The highest rate that was on time, or else the lowest of all. Each client has a rate and its endings for each step."""
    steps = [(step[0][0], [endings for _, endings in step]) for step in zip(*filter(None, clients))]
    held = [rate for rate, parts in steps if sum(p.get("on time", 0) for p in parts) >= ON_TIME_SHARE * sum(sum(p.values()) for p in parts)]
    return max(held, default=min(rate for rate, _ in steps))


def parse_steps(text: str) -> list[tuple[float, int]]:
    steps = [(float(share), int(length)) for share, length in (step.split("x") for step in text.split(","))]
    if any(share <= 0 or length <= 0 or length % SAMPLE_SECONDS for share, length in steps):
        raise argparse.ArgumentTypeError(f"a step needs a positive share, and a multiple of {SAMPLE_SECONDS} seconds")
    return steps


def numbers(count: int) -> Callable[[str], list[int]]:
    def parse(text: str) -> list[int]:
        if not re.fullmatch(",".join([r"[1-9]\d*"] * count), text):
            raise argparse.ArgumentTypeError(f"it takes {count} positive whole numbers, with commas between")
        return [int(number) for number in text.split(",")]

    return parse


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", help="of this trial, and new for the cluster")
    fleet.add_options(parser)
    parser.add_argument("--clients", type=int, default=1, help="machines that send the load")
    parser.add_argument("--client-release", type=Path, help="sends the load; default: the nodes' own")
    parser.add_argument("--album", type=Path, help="what `driftwood load album` made, on every machine; default: small calls")
    parser.add_argument("--checkout", type=Path, default=Path("."), help="a folder that has the album's build/native")
    parser.add_argument("--objects", type=int, default=40, help="for each node")
    parser.add_argument("--steps", type=parse_steps, required=True, metavar="PERCENTxSECONDS,...", help="of the native limit")
    parser.add_argument("--after", metavar="NAME", help="use that earlier trial's objects, and take the steps of its goodput")
    parser.add_argument("--rate", type=int, help="take the steps of so many calls a second")
    parser.add_argument("--crashes", type=numbers(3), metavar="FROM,FOR,EVERY", help="kill a node, and start it 30 s later")
    parser.add_argument("--viral", type=numbers(3), metavar="FROM,FOR,RATE", help="add small calls for one object")
    parser.add_argument("--restart-all", type=int, metavar="AT", help="kill every node, and start it at once")
    parser.add_argument("--read-back", type=float, default=0.01, metavar="SHARE")
    parser.add_argument("--record", type=float, default=0, metavar="SHARE", help="of calls to keep in a history")
    parser.add_argument("--ready-within", type=int, default=180, metavar="SECONDS", help="give up if the load has no start by then")
    parser.add_argument("--out", type=Path, default=Path("."), help="gets a folder of the trial's name")
    parser.add_argument("--most-kib", type=int, default=2000, help="for single calls in this machine's summary")
    options = parser.parse_args()
    if options.machine is None:
        parser.error("--machine is required")
    if not (options.album or options.rate or options.after):
        parser.error("small calls have no native limit, so give --rate")
    options.set = ["reuse=off", *options.set]
    try:
        Trial(options).run()
    except (OSError, subprocess.SubprocessError) as failure:
        sys.exit(f"machine {options.machine}: {failure} {getattr(failure, 'stdout', None) or ''}")


if __name__ == "__main__":
    main()
