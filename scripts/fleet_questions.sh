#!/usr/bin/env bash
# fleet_questions.sh QUESTION OPTION...: asks one of the standing questions of docs/capacity.md, on every machine at once.
# The options are fleet_trial.py's, and override these. Ask a group's questions in this order, of one cluster.
set -euo pipefail

question=${1:-}
case $question in
  # Media, with --album. Whoever runs the machines slows two disks from second 120 to 175, and cuts a rack off from 200 to 250.
  goodput) trial=(--steps "25x15,40x45,48x15,54x15,60x15,66x15,72x15,78x15") ;;
  bad-day) trial=(--after goodput --steps "80x20,80x35,80x55,80x10,80x55,80x25,80x50,80x30,200x30,80x20"
    --crashes "20,130,60" --viral "55,55,6000" --record 0.01) ;;

  # Small calls, for 600 nodes, in one load: warming, capacity from second 150, churn from 220 to 520, and a restart of all at 560.
  small) trial=(--rate 40000 --steps "10x20,25x30,50x40,75x30,100x30,100x20,125x15,150x15,100x20,100x300,100x40,100x60,100x60"
    --crashes "220,300,5" --restart-all 560 --record 0.0005 --ready-within 270) ;;

  *) echo "the question is one of goodput, bad-day and small" >&2; exit 2 ;;
esac
exec python3 -B "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/fleet_trial.py" "$question" "${trial[@]}" "${@:2}"
