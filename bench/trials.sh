#!/bin/bash
# Variants side by side, each on four cores of its own.
cd "$(dirname "$0")/.."
round=$(( $(cat /tmp/round 2>/dev/null || echo 0) + 1 )); echo $round > /tmp/round
V=("A=0" "XFILL=1" "XFILL=1 XNAP=0" "XFILL=1 XTICK=200" "XFILL=1 XTICK=1" "XFILL=1 XIO=0" "XFILL=1 XOWN=200" "XFILL=1 XOWN=200 XTICK=125 XTURN=100 XWAKE=0"
 "XALL=1" "XFILL=1 XSTEER=0" "XFILL=1 XSTEER=0 XIO=2" "XOWN=200" "XSTEER=1" "XALL=1 XOWN=300 XTICK=250 XTURN=200 XWAKE=0" "XFILL=1 XOWN=300 XTICK=250 XTURN=200 XWAKE=0" "XFILL=1 XSTEER=0 XNAP=0")
for flows in 8 4; do
for batch in 0 1 2 3; do
  for slot in 0 1 2 3; do
    v=$((batch*4+slot)); c=$((8*((slot+round)%4)+2))
    s=""; [[ $flows == 4 && ${V[$v]} == XFILL* && ${V[$v]} != *XSTEER* ]] && s="XSTEER=1"
    env ${V[$v]} $s taskset -c $c-$((c+3)) bench/downloads.py build/skein --flows $flows --runs 1 --first-seed $round --seconds 4 2>&1 | tail -1 | awk -F'|' -v v=$v '{gsub(/ /,""); print v,$3,$5,$6,$8,$9,$10,$11,$12}' > /tmp/v$v &
  done
  wait; for slot in 0 1 2 3; do cat /tmp/v$((batch*4+slot)); done
done; done
lscpu | grep -E "Model name|Thread"
