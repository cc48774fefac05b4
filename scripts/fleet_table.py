#!/usr/bin/env python3
"""fleet_table.py FOLDER: says in Markdown where the time went, from the summaries that fleet_trial.py left in that folder.

If the trial recorded a history, it also writes each client's part and faults.jsonl there, for `driftwood load merge`.
"""

import json
import lzma
import sys
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from statistics import fmean
from typing import Any

MIB = 1 << 20
PHASES = "admission arrival look_up placement shipping queue disk pull compute tasks write commit handler".split()
PLATFORM = ["virtual", "transport", "http", "disk", "raft", "rocksdb", "other"]
WARM_JIT_SHARE = 0.02
OVERLAP_MS = 100
WINDOW_SECONDS = 10


def at(values: Iterable[float], share: float) -> float:
    ordered = sorted(values) or [0]
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def table(title: str, heading: Sequence[object], rows: Iterable[Sequence[object]]) -> None:
    def cell(value: object) -> str:
        return f"{value:,.{0 if abs(value) >= 100 else 1}f}" if isinstance(value, float) else str(value)

    print(f"\n### {title}\n")
    for row in [heading, ["---"] * len(heading), *rows]:
        print("| " + " | ".join(map(cell, row)) + " |")


@dataclass(frozen=True)
class Step:
    rate: int
    start: int
    end: int

    def __str__(self) -> str:
        return f"{self.rate:,}"

    @property
    def seconds(self) -> int:
        return self.end - self.start


@dataclass
class Call:
    """Its times are in milliseconds."""

    due: float
    ending: str
    function: str
    source: str
    lag: float
    took: float
    native: float
    computed: float = 0
    phases: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    machines: dict[int, float] = field(default_factory=lambda: defaultdict(float))

    @property
    def succeeded(self) -> bool:
        return self.ending in ("on time", "late")

    @property
    def job(self) -> str:
        return f"{self.function} {Path(self.source).suffix[1:]}".strip()

    def parts(self) -> dict[str, float]:
        """The rest is below zero where a hedge ran beside the first attempt, or an attempt outlasted its reply."""
        parts = {phase: self.phases[phase] for phase in PHASES}
        parts["client, HTTP"] = self.took - self.phases["admission"] - self.phases["outcome"]
        return parts | {"rest": self.took - sum(parts.values())}


class Machine:
    def __init__(self, path: Path) -> None:
        self.summary = json.loads(lzma.decompress(path.read_bytes()))
        notes = self.summary["notes"]
        self.index: int = self.summary["machine"]
        self.stages: dict[str, float] = {note["stage"]: note["second"] for note in notes if "stage" in note}
        self.facts: dict[str, Any] = {key: note[key] for note in notes for key in ("hardware", "plan") if key in note}
        self.samples: dict[int, dict[str, float]] = {int(note["sampled"]) // 5 * 5: note["used"] for note in notes if "used" in note}
        self.faults: list[dict[str, Any]] = [note["fault"] for note in notes if "fault" in note]
        self.nodes: int = notes[0].get("nodes", 1)
        self.cores: int = self.facts["hardware"]["cores"]
        self.native_ms: float = self.facts["hardware"]["native_ms"]

    @cache
    def used(self, step: Step) -> dict[str, float]:
        """A counter that went back belongs to a node that restarted."""
        total: dict[str, float] = defaultdict(float)
        last: dict[str, float] = {}
        for second, sample in sorted(self.samples.items()):
            for name, value in sample.items() if step.start < second <= step.end else []:
                total[name] += max(0, value - last.get(name, 0))
            last |= sample
        return total

    def phases(self, step: Step) -> Counter[str]:
        return sum((Counter(sums) for second, sums in self.summary["phases"].items() if step.start <= int(second) < step.end), Counter())

    @cache
    def shares(self, step: Step) -> dict[str, float]:
        """Percent of its cores' time. Programs are charged for what a hypervisor steals while they run, so theirs is scaled to fit."""
        used = self.used(step)
        whole = sum(value for name, value in used.items() if name.startswith("cpu.")) or 1
        programs = sum(value for name, value in used.items() if name.startswith("program.")) or 1
        busy = {kind: used[f"user.{kind}"] for kind in ("guest", "jit", "gc")}
        busy["kernel, for the node"] = sum(value for name, value in used.items() if name.startswith("system."))
        busy["platform"] = max(0, used["program.java"] - sum(busy.values()))
        busy["other programs"] = programs - used["program.java"]
        waiting = {state: used[f"cpu.{state}"] for state in ("steal", "iowait", "idle")}
        scale = (whole - sum(waiting.values())) / programs
        return {name: 100 * value / whole for name, value in ({name: scale * ms for name, ms in busy.items()} | waiting).items()}

    def warm_at(self, start: int) -> float:
        """When the JIT first took under a fiftieth of its cores for 10 s of load."""
        seconds = [second for second in sorted(self.samples) if second >= start + 10 and second + 10 in self.samples]
        return next((second for second in seconds if self.shares(Step(0, second, second + 10))["jit"] < 100 * WARM_JIT_SHARE), float("inf"))


class Report:
    def __init__(self, folder: Path) -> None:
        machines = sorted(map(Machine, folder.rglob("machine*.json.xz")), key=lambda machine: machine.index)
        self.clients = [machine for machine in machines if machine.summary["is_client"]]
        self.servers = [machine for machine in machines if not machine.summary["is_client"]]
        if not self.clients or not self.servers or "plan" not in machines[0].facts:
            raise SystemExit(f"{folder} lacks the summaries of a trial whose load began")
        self.folder = folder
        self.faults = sorted((fault for server in self.servers for fault in server.faults), key=lambda fault: float(fault["start"]))
        self.plan = machines[0].facts["plan"]
        self.cores = sum(server.cores for server in self.servers)
        self.steps: list[Step] = []
        for rate, seconds in self.plan["steps"]:
            start = self.steps[-1].end if self.steps else self.plan["start"]
            self.steps.append(Step(rate, start, start + seconds))
        self.one_in = max(machine.summary["one_in"] for machine in machines)
        calls = {row[0]: Call(*row[1:]) for client in self.clients for row in client.summary["rows"]}
        for server in self.servers:
            for name, kind, phases in server.summary["rows"]:
                if name in calls:
                    calls[name].computed += phases.get("compute", 0) / 10
                    for phase, tenths in phases.items() if kind != "task" else []:
                        calls[name].phases[phase] += tenths / 10
                        calls[name].machines[server.index] += tenths / 10 * (phase != "outcome")
        self.calls = [call for name, call in calls.items() if zlib.crc32(name.encode()) % self.one_in == 0]

    def endings(self, start: int, end: int, load: str = "endings") -> Counter[str]:
        seconds = [client.summary[load].get(str(second), {}) for client in self.clients for second in range(start, end)]
        return sum(map(Counter[str], seconds), Counter())

    def outcomes(self, start: int, end: int) -> Counter[str]:
        """A client that is full leaves no line for a call. Each step's count of those is shared among its seconds that fell short."""
        endings = self.endings(start, end)
        for index, step in enumerate(self.steps):
            if step.start < end and start < step.end:
                scores = [client.summary["results"]["load"]["scores"] for client in self.clients if "load" in client.summary["results"]]
                unsent = sum(score[index]["endings"].get("not sent", 0) for score in scores)
                short = {second: max(0, step.rate - self.endings(second, second + 1).total()) for second in range(step.start, step.end)}
                endings["not sent"] += round(unsent * sum(short.get(s, 0) for s in range(start, end)) / (sum(short.values()) or 1))
        return +endings

    @cache
    def successes(self, step: Step) -> list[Call]:
        return sorted((call for call in self.calls if step.start <= call.due / 1000 < step.end and call.succeeded), key=lambda c: c.took)

    def hardware(self) -> None:
        results = [result for client in self.clients for result in client.summary["results"].values()]
        finished = sum("load" in client.summary["results"] for client in self.clients)
        print(f"{len(self.servers)} machines with {self.cores:,} cores, and {len(self.clients)} clients, of which {finished} finished.")
        print(f"The native limit is {self.plan['limit']:,.0f} a second, or {self.plan['limit'] / self.cores:.1f} a core.")
        print(f"Outputs read back: {sum(r['read_back'] for r in results):,}. Wrong: {sum(r['wrong'] for r in results):,}.")
        print(f"Single calls are one in {self.one_in}.", dict(Counter(server.facts["hardware"]["processor"] for server in self.servers)))
        names = {"native_ms": "Native CPU a request, ms", "disk": "Direct reads, MiB/s", "network": "One stream, MiB/s"}
        table("The machines", ["", "least", "10%", "median", "90%", "most"], [
            [title, *(float(at((server.facts["hardware"][name] for server in self.servers), share)) for share in (0, .1, .5, .9, 1))]
            for name, title in names.items()])

    def staircase(self) -> None:
        rows = []
        for step in self.steps:
            endings, waits = self.outcomes(step.start, step.end), [call.took for call in self.successes(step)]
            due, on_time = max(1, endings.total()), endings.pop("on time", 0)
            rows.append([step, step.seconds, 100 * step.rate / self.plan["whole"], f"{on_time / step.seconds / self.cores:.2f}",
                         f"{100 * on_time / due:.2f}%", at(waits, .5), at(waits, .99), dict(endings.most_common(4)) or ""])
        heading = ["Offered", "s", f"% of {self.plan['whole']:,.0f}", "On time, a core", "On time", "p50 ms", "p99 ms", "Others"]
        table("The steps", heading, rows)

    def windows(self) -> None:
        rows = []
        for start in range(self.steps[0].start, self.steps[-1].end, WINDOW_SECONDS):
            end = start + WINDOW_SECONDS
            endings, viral = self.outcomes(start, end), self.endings(start, end, "viral")
            due, on_time = endings.total(), endings.pop("on time", 0)
            down = [node for fault in self.faults if fault["start"] < end and fault["end"] > start for node in fault["nodes"]]
            rows.append([start - self.steps[0].start, due / WINDOW_SECONDS, f"{100 * on_time / max(1, due):.2f}%",
                         dict(endings.most_common(3)) or "", " ".join(down) if len(down) < 4 else f"{len(down)} nodes",
                         f"{viral['on time']:,} of {viral.total():,}" if viral else ""])
        table(f"Each {WINDOW_SECONDS} s", ["From", "Offered", "On time", "Others", "Down", "Viral calls on time"], rows)

    def unpack_history(self) -> None:
        for client in filter(lambda client: client.summary["history"], self.clients):
            part = self.folder / f"part{client.index}"
            part.mkdir(exist_ok=True)
            (part / "history.jsonl").write_text(client.summary["history"])
            (part / "results.json").write_text(json.dumps(client.summary["results"].get("load")))
            (self.folder / "faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in self.faults))

    def stages(self) -> None:
        began = min(server.stages["began"] for server in self.servers)
        finishes = {stage: [(server.stages.get(stage, float("inf")) - began, server.index) for server in self.servers]
                    for stage in ("began", "probed", "started", "stocked")}
        finishes["warm, from the load's start"] = [(s.warm_at(self.plan["start"]) - self.plan["start"], s.index) for s in self.servers]
        finishes["drained, from its end"] = [(s.summary.get("last_call", 0) - self.steps[-1].end, s.index) for s in self.servers]
        table("When the machines finished, in seconds", ["", "half", "90%", "last", "The last three"], [
            [stage, *(float(at((second for second, _ in times), share)) for share in (.5, .9, 1)), [i for _, i in sorted(times)[:-4:-1]]]
            for stage, times in finishes.items()])

    def by_step(self, title: str, column: Callable[[Step], dict[str, float]]) -> None:
        columns = list(map(column, self.steps))
        names = dict.fromkeys(name for values in columns for name in values)
        table(title, ["Offered", *self.steps], [[name, *(float(values.get(name, 0)) for values in columns)] for name in names])

    def calls_between(self, step: Step, low: float, high: float) -> dict[str, float]:
        calls = self.successes(step)
        calls = [call for call in calls[int(low * len(calls)):int(high * len(calls))] if call.phases["outcome"]]
        parts = [call.parts() | {"**all**": call.took, "native CPU": call.native} for call in calls]
        parts = [part | {"ran twice, %": 100 * (part["rest"] < -OVERLAP_MS)} for part in parts]
        return {name: fmean(part[name] for part in parts) for name in parts[0]} if parts else {}

    def mean_shares(self, step: Step) -> dict[str, float]:
        shares = [server.shares(step) for server in self.servers]
        busy = [100 - share["idle"] - share["iowait"] for share in shares]
        clients = [100 - share["idle"] - share["iowait"] for share in (client.shares(step) for client in self.clients)]
        return {name: fmean(share[name] for share in shares) for name in shares[0]} | {
            "busy: least": min(busy), "busy: median": at(busy, .5), "busy: most": max(busy), "busiest client": max(clients),
            "disk has requests": fmean(server.used(step)["disk.busy"] / step.seconds / 10 for server in self.servers)}

    def costs(self, step: Step) -> dict[str, float]:
        endings = self.endings(step.start, step.end)
        calls = max(1, endings["on time"] + endings["late"])
        used: dict[str, float] = defaultdict(float)
        for server in self.servers:
            for name, value in server.used(step).items():
                # Only a machine's first node gives its metrics.
                used[name] += value / calls * (server.nodes if name.startswith("transport_") else 1)
        costs = {"all CPU, ms": sum(used[f"cpu.{state}"] for state in ("user", "nice", "system", "irq", "softirq"))}
        costs["native CPU"] = fmean([call.native for call in self.successes(step)] or [0])
        costs |= {f"threads: {kind}": used[f"user.{kind}"] + used[f"system.{kind}"] for kind in ("guest", "jit", "gc", *PLATFORM)}
        costs["other programs"] = sum(value for name, value in used.items() if name.startswith("program.")) - used["program.java"]
        costs |= {"read, KiB": used["disk.read"] / 1024, "written, KiB": used["disk.written"] / 1024}
        costs["sent, KiB"] = max((value for name, value in used.items() if name.startswith("sent.")), default=0) / 1024
        costs["requests between nodes"] = sum(value for name, value in used.items() if name.startswith("transport_requests_bytes_count"))
        requests = {name.split('"')[1]: value for name, value in used.items() if name.startswith("transport_requests_bytes_count")}
        return costs | {f"of them {name}": count for name, count in sorted(requests.items()) if count >= 0.1}

    def waiting(self, step: Step) -> dict[str, float]:
        phases = sum((server.phases(step) for server in self.servers), Counter[str]())
        return {phase: phases[phase] / 10_000 / step.seconds / len(self.servers) for phase in PHASES}

    def jobs(self, step: Step) -> None:
        """Tasks are included."""
        calls: dict[str, list[Call]] = defaultdict(list)
        for call in self.successes(step):
            calls[call.job].append(call)
        count, computed = sum(map(len, calls.values())), sum(call.computed for some in calls.values() for call in some)
        table(f"The jobs, at {step}", ["", "% of calls", "Native ms", "On a core, ms", "% of that time", "p50 ms", "p99 ms"], [
            [job, 100 * len(some) / count, fmean(call.native for call in some), fmean(call.computed for call in some),
             100 * sum(call.computed for call in some) / (computed or 1), *(at((call.took for call in some), share) for share in (.5, .99))]
            for job, some in sorted(calls.items())])

    def slowest(self, step: Step) -> None:
        calls = self.successes(step)
        slow = calls[-max(1, len(calls) // 100):]
        places = Counter(max(call.machines, key=lambda index: call.machines[index]) for call in slow if call.machines)
        causes = Counter(max(call.parts().items(), key=lambda part: part[1])[0] for call in slow)
        kinds = Counter(call.job for call in slow)
        print(f"\n**At {step},** the slowest {len(slow)} by their longest phase: {dict(causes.most_common(5))};")
        print(f"by job: {dict(kinds.most_common(4))}; by source: {dict(Counter(call.source for call in slow).most_common(3))}.")
        refusals = [sum(n for name, n in server.used(step).items() if name.startswith("refusals")) for server in self.servers]
        print(f"{sum(map(bool, refusals))} gateways refused {sum(refusals):,.0f} calls, and one of them {max(refusals):,.0f}.")
        named = [index for index, _ in places.most_common(4)]
        rows = {server.index: [places[server.index], server.native_ms, server.phases(step)["attempt"] / step.seconds,
                               *(server.shares(step)[name] for name in ("guest", "jit", "steal", "idle")),
                               server.used(step)["disk.read"] / MIB / step.seconds, server.used(step)["disk.busy"] / step.seconds / 10]
                for server in self.servers}
        heading = ["Machine", "Slow calls", "Native ms", "Attempts/s", "guest %", "jit %", "steal %", "idle %", "Read MiB/s", "Disk busy %"]
        table(f"Where they spent most, at {step}", heading,
              [*([index, *rows[index]] for index in named), ["median", *(at(column, .5) for column in zip(*rows.values()))]])

    def write(self) -> None:
        self.hardware()
        self.staircase()
        self.windows()
        self.stages()
        self.by_step("The typical call (40th to 60th percentile), mean ms", lambda step: self.calls_between(step, .4, .6))
        self.by_step("The slowest 1% of successes, mean ms", lambda step: self.calls_between(step, .99, 1))
        self.by_step("The machines' time, %", self.mean_shares)
        self.by_step("Calls on a machine in each phase, on average", self.waiting)
        self.by_step("For each success", self.costs)
        self.jobs(self.steps[len(self.steps) // 3])
        for step in self.steps:
            self.slowest(step)
        self.unpack_history()


if __name__ == "__main__":
    if len(sys.argv) != 2:
        raise SystemExit(__doc__)
    Report(Path(sys.argv[1])).write()
