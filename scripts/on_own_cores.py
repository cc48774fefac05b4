#!/usr/bin/python3
"""Runs a command once for each line of the input, each time on cores that no other of those runs has.

A line is a number of cores, and then further arguments for the command. Runs start in the order of their lines.
"""
import argparse
import os
import subprocess
import sys


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--spare", type=int, default=0, help="how many cores no run gets")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    asked = parser.parse_args()
    free = sorted(os.sched_getaffinity(0))[asked.spare:]
    total = len(free)
    running: dict[int, tuple[subprocess.Popen[bytes], list[int]]] = {}
    statuses: list[int] = []

    def await_one() -> None:
        ended = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
        assert ended is not None
        process, cores = running.pop(ended.si_pid)
        statuses.append(process.wait())
        free.extend(cores)

    for wanted, *arguments in map(str.split, sys.stdin):
        count = min(int(wanted), total)
        while len(free) < count:
            await_one()
        taken = [free.pop() for _ in range(count)]
        pinned = ["taskset", "--cpu-list", ",".join(map(str, taken)), *asked.command, *arguments]
        process = subprocess.Popen(pinned, stdin=subprocess.DEVNULL)
        running[process.pid] = process, taken
    while running:
        await_one()
    return int(any(statuses))


if __name__ == "__main__":
    sys.exit(main())
