#!/usr/bin/env python3
"""Counts what each rule for witnesses costs in each shape of cluster. It prints the tables of journal/92.

A rule gives a node its witnesses and says which sets of them are a write quorum. A running node needs a write quorum on
its own side. A starting node waits while the witnesses that do not answer could be a write quorum. Each figure is the
share of the shards that have a majority of live, connected replicas, and yet do not serve.
"""
import itertools
import random
from collections.abc import Callable

SHAPES = [(3, 3), (4, 4), (5, 5), (6, 3), (6, 6), (9, 3), (10, 6), (12, 3), (100, 6), (600, 15)]
SAMPLES = 500

Quorum = Callable[[set[int], list[int]], bool]
Rule = Callable[["Cluster", int], Quorum]


class Cluster:
    def __init__(self, size: int, racks: int) -> None:
        self.nodes = range(size)
        self.racks = [{node for node in self.nodes if node % racks == rack} for rack in range(racks)]
        self.shards: list[list[int]] = []
        load = [0] * size
        for _ in range(4 * size):
            emptiest_first = sorted(self.nodes, key=lambda node: (load[node], random.random()))
            emptiest_of_each_rack: dict[int, int] = {}
            for node in emptiest_first:
                emptiest_of_each_rack.setdefault(self.rack(node), node)
            self.shards.append(list(emptiest_of_each_rack.values())[:3])
            for node in self.shards[-1]:
                load[node] += 1

    def rack(self, node: int) -> int:
        return node % len(self.racks)

    def others(self, node: int, most: int) -> set[int]:
        """The voters of shard after shard, with two from every rack before a third from any."""
        ring = list(dict.fromkeys(v for s in random.sample(self.shards, len(self.shards)) for v in s if v != node))[:72]
        rank = {v: sum(self.rack(u) == self.rack(v) for u in ring[:i]) for i, v in enumerate(ring)}
        return set(sorted(ring, key=lambda v: max(1, rank[v]))[:most])


def counted(most: int, quorum: Callable[[int], int]) -> Rule:
    def rule(cluster: Cluster, node: int) -> Quorum:
        witnesses = cluster.others(node, most)
        needed = min(quorum(len(witnesses)), max(1, len(witnesses) - 1))
        return lambda told, shard: len(witnesses & told) >= needed

    return rule


def two_racks(cluster: Cluster, node: int) -> Quorum:
    witnesses = cluster.others(node, 12)
    needed = 2 if len(witnesses) > 2 else 1
    return lambda told, shard: len({cluster.rack(each) for each in witnesses & told}) >= needed


def shard_peers(cluster: Cluster, node: int) -> Quorum:
    return lambda told, shard: any(peer != node and peer in told for peer in shard)


RULES: dict[str, Rule] = {
    "Half of 6": counted(6, lambda size: (size + 1) // 2),
    "Shard peers": shard_peers,
    "2 of 12": counted(12, lambda size: 2),
    "Two racks of 12": two_racks,
    "2, or 3 of 12": counted(12, lambda size: 3 if size == 12 else 2),
    "2, or 3 of 18": counted(18, lambda size: 3 if size == 18 else 2),
}


def subsets(cluster: Cluster, size: int) -> list[set[int]]:
    if len(cluster.nodes) <= 12:
        return [set(each) for each in itertools.combinations(cluster.nodes, size)]
    return [set(random.sample(cluster.nodes, size)) for _ in range(SAMPLES * 20 // len(cluster.nodes))]


def faults(cluster: Cluster) -> dict[str, tuple[list[set[int]], bool]]:
    """For each kind of fault, the sets of nodes that are away, and whether the others have restarted."""
    size = len(cluster.nodes)
    uneven = [away for k in range(1, size - 1) for away in subsets(cluster, k)] if size <= 12 else []
    return {
        "Halves": (subsets(cluster, size // 2) + subsets(cluster, size - size // 2), False),
        "Any cut, or any k down": (uneven or [a for k in (1, 2, 3) for a in subsets(cluster, k * size // 4)], False),
        "Power cut, 1 missing": (subsets(cluster, 1), True),
        "Power cut, 2 or 2% missing": (subsets(cluster, max(2, size // 50)), True),
        "Power cut, a rack missing": (cluster.racks, True),
    }


def share_stopped(cluster: Cluster, quorums: list[Quorum], aways: list[set[int]], has_restarted: bool) -> str:
    stopped = possible = 0
    for away in aways:
        here = set(cluster.nodes) - away
        for shard in cluster.shards:
            voters = [node for node in shard if node in here]
            if len(voters) >= 2:
                voting = [not quorums[n](away, shard) if has_restarted else quorums[n](here, shard) for n in voters]
                possible += 1
                stopped += sum(voting) < 2
    return f"{100 * stopped / possible:.2g}".replace("1e+02", "100") if possible else "-"


def main() -> None:
    random.seed(1)
    clusters = [Cluster(*shape) for shape in SHAPES]
    quorums = {name: [[rule(c, node) for node in c.nodes] for c in clusters] for name, rule in RULES.items()}
    cases = [faults(cluster) for cluster in clusters]
    for fault in cases[0]:
        print(f"\n| {fault} |", " | ".join(f"{size}/{racks}" for size, racks in SHAPES), "|")
        print("|---" * (len(SHAPES) + 1) + "|")
        for name in RULES:
            row = [share_stopped(c, q, *case[fault]) for c, q, case in zip(clusters, quorums[name], cases)]
            print(f"| {name} |", " | ".join(row), "|")


if __name__ == "__main__":
    main()
