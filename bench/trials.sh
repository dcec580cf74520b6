#!/bin/bash
# Variants two at a time, each on four cores of its own.
cd "$(dirname "$0")/.."
round=$(( $(cat /tmp/round 2>/dev/null || echo 0) + 1 )); echo $round > /tmp/round
V=("A=0" "XKICK=240" "XSTEPS=1" "XSTEPS=1 XKICK=240" "XOWN=300 XKICK=240" "XLOOK=250 XKICK=240" "XWAKE=0 XTURN=100 XKICK=240" "XROW=4 XKICK=240" "XNAP=0 XKICK=240" "XROW=4 XWAKE=0 XTURN=100 XOWN=150 XKICK=120")
for batch in 0 1 2 3 4; do
  for slot in 0 1; do
    v=$((batch*2+slot)); c=$((16*((slot+round)%2)+4))
    env XLOG=/tmp/l$v ${V[$v]} taskset -c $c-$((c+3)) bench/downloads.py build/skein --runs 1 --first-seed $round --seconds 5 2>&1 | tail -1 | awk -F'|' -v v=$v '{gsub(/ /,""); print v,$3,$5,$6,$8,$9,$10,$11,$12}' > /tmp/v$v &
  done
  wait; for slot in 0 1; do echo $(cat /tmp/v$((batch*2+slot)) /tmp/l$((batch*2+slot))); done
done
if (( round % 2 )); then taskset -c 0-15 bench/downloads.py build/skein --runs 1 --first-seed $round --seconds 4 --flows 4 | tail -1
else bench/downloads.py build/skein --runs 1 --first-seed $round --seconds 4 --flows 48 --cores 0-15 | tail -1; fi
