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

  # Small calls, for 600 nodes. Cold nodes need the first two minutes.
  small-capacity) trial=(--rate 40000 --steps "10x20,25x30,50x40,75x30,100x20,115x15,130x15" --ready-within 300) ;;
  small-churn) trial=(--after small-capacity --rate 40000 --steps "25x10,100x10,100x300" --crashes "20,300,5" --record 0.0005) ;;
  small-restart) trial=(--after small-capacity --rate 40000 --steps "25x10,100x10,100x60,100x40" --restart-all 20 --record 0.0005) ;;

  *) echo "the question is one of goodput, bad-day, small-capacity, small-churn and small-restart" >&2; exit 2 ;;
esac
exec python3 -B "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/fleet_trial.py" "$question" "${trial[@]}" "${@:2}"
