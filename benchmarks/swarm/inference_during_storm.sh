#!/bin/bash
# Runs the same inference load on the same members before and during a storm.
# Usage: inference_during_storm.sh SCRATCH_DIRECTORY [JOINER_COUNT [REQUESTS_PER_S]]
set -eu
directory=$(mktemp -d -p "$1")
cluster=$directory/cooperative/cluster.json
trap 'kill $(jobs -p); wait; rm -r "$directory"' EXIT

wait_until() {
    until "$@"; do
        kill -0 $!
        sleep 0.2
    done
}

shardex up --data-dir "$directory/cooperative" --standin-count 4 &
wait_until test -f "$cluster"
shardex bench storm --cluster "$cluster" --joiners "${2:-100}" --shards 30 --shard-bytes 1048576 \
    --upload-bytes-per-s 524288 --warm-up-s 45 --data-dir "$directory" 2> "$directory/storm.log" &
wait_until grep -qs "joiners are ready; starting" "$directory/storm.log"
sleep 15  # The joiners load their blocks and pass admission.
echo "Before the storm:"
shardex bench inference --cluster "$cluster" --rate "${3:-100}" --duration-s 15 --check-fraction 0.1
wait_until grep -q "has started" "$directory/storm.log"
echo "During the storm:"
shardex bench inference --cluster "$cluster" --rate "${3:-100}" --duration-s 55 --check-fraction 0.1
wait $!
