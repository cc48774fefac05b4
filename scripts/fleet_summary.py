"""Packs what one machine saw of one trial into a small file: for fleet_trial.py, and for fleet_table.py to read."""

import json
import lzma
import re
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

SAMPLE_SECONDS = 5
MOST_MESSAGES = 80
MOST_TIMES_OF_A_MESSAGE = 40
BYTES_FOR_A_ROW = 12
PHASES = re.compile(r"^(\S+) DEBUG PhaseTimes.*?: (send|attempt|task) (\S+) (.*)")


def pack(machine: int, folder: Path, logs: list[Path], room: int) -> bytes:
    """Keeps as many single calls as fit, and all of a history. A client has no logs. Of a call's arguments it keeps the source."""
    notes = list(read_json_lines(folder / "notes.jsonl"))
    summary: dict[str, Any] = {"machine": machine, "is_client": not logs, "notes": notes}
    summary["results"] = {path.parent.name: json.loads(path.read_text()) for path in folder.glob("*/results.json")}
    rows = read_logs(logs, notes[0]["log_bytes"], summary) if logs else read_calls(folder, summary)
    history = "".join(path.read_text() for path in folder.glob("load/history.jsonl"))
    # The choice is by a hash of the id, so every machine keeps those calls that the fullest one keeps.
    one_in = 1 << (len(rows) * BYTES_FOR_A_ROW // room).bit_length()
    kept = [row for row in rows if zlib.crc32(row[0].encode()) % one_in == 0]
    for row in [] if logs else kept:
        row[4] = json.loads(row[4])["source"].split("/", 2)[-1]
    return lzma.compress(json.dumps(summary | {"one_in": one_in, "rows": kept, "history": history}).encode(), preset=2)


def read_logs(logs: list[Path], earlier_bytes: dict[str, int], summary: dict[str, Any]) -> list[list[Any]]:
    """A row is an id, a kind, and its phases in tenths of a millisecond."""
    rows = []
    totals: dict[int, Counter[str]] = defaultdict(Counter)
    messages: dict[str, list[Any]] = {}
    for path in filter(Path.exists, logs):
        for line in path.read_bytes()[earlier_bytes.get(path.name, 0):].decode(errors="replace").splitlines():
            if found := PHASES.match(line):
                second, kind, name, text = found.groups()
                phases = {phase: round(int(micros) / 100) for phase, micros in re.findall(r"(\w+)=(\d+)", text)}
                rows.append([short(name), kind, {phase: took for phase, took in phases.items() if took}])
                summary["last_call"] = datetime.fromisoformat(second).timestamp()
                totals[int(summary["last_call"]) // SAMPLE_SECONDS * SAMPLE_SECONDS].update(phases | {kind: 1})
            else:
                message = messages.setdefault(re.sub(r"\[.*?\]|\w*\d\w*", "#", line)[:100], [0, line[:300], []])
                message[0] += 1
                message[2] += re.findall(r"^\S+T(\d\d:\d\d:\d\d)", line) if message[0] <= MOST_TIMES_OF_A_MESSAGE else []
    summary |= {"phases": totals, "messages": sorted(messages.values(), reverse=True)[:MOST_MESSAGES]}
    return rows


def read_calls(folder: Path, summary: dict[str, Any]) -> list[list[Any]]:
    """A row is an id, when it was due, its ending, function and arguments, and its lag, wait and native CPU in milliseconds."""
    rows = []
    summary |= {"endings": defaultdict(Counter), "viral": defaultdict(Counter)}
    for call in read_json_lines(folder / "viral/calls.jsonl"):
        summary["viral"][call["due_millis"] // 1000][call["ending"]] += 1
    for call in read_json_lines(folder / "load/calls.jsonl"):
        summary["endings"][call["due_millis"] // 1000][call["ending"]] += 1
        times = [round(call[f"{name}_micros"] / 1000) for name in ("lag", "took", "native")]
        rows.append([short(call["id"]), call["due_millis"], call["ending"], call["function"], call["arguments"], *times])
    return rows


def short(invocation: str) -> str:
    """Without the first digits of its load's start, and the routing suffix."""
    return invocation.partition("@")[0][7:]


def read_json_lines(path: Path) -> Iterator[Any]:
    """A last line that is not whole is left out."""
    if path.exists():
        with open(path) as file:
            yield from (json.loads(line) for line in file if line.endswith("\n"))
