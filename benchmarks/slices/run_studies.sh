#!/usr/bin/env bash
# Runs every study of journal/slice-design.md, and writes one file for each to the given directory.
set -euo pipefail
output_directory=${1:?usage: run_studies.sh OUTPUT_DIRECTORY}
program=$(dirname "$0")/../../build/release/bin/slice_benchmark
mkdir -p "$output_directory"

solo=(--performers 1 --samples 160000)
band=(--set-area 10)
dancers=(--performers 16 --motion dance --lighting moving_spotlights --samples 1600000)
crowd=(--performers 24 --volume 7 7 3 --rigs 32 --samples 1400000)
ensemble=(--volume 7 7 3 --rigs 32 --voxel-size 0.002 --lighting moving_spotlights)

run_study() {
  "$program" "${@:2}" >"$output_directory/$1.md" 2>&1 || echo "failed: $1" >&2
}

run_study views_solo views "${solo[@]}" &
run_study views_band views "${band[@]}" &
run_study views_dancers views "${dancers[@]}" &
run_study regret_band regret "${band[@]}" --printed-fabric &
run_study regret_dancers regret "${dancers[@]}" &
run_study seams_band seams "${band[@]}" &
run_study filters_band filters --set-area 18 --samples 1400000 &
run_study filters_dancers filters --motion dance --samples 700000 &
run_study base_dancers base "${crowd[@]}" --motion dance &
run_study base_skirts base "${crowd[@]}" --motion spin_with_cloth &
wait
run_study motion_band motion "${band[@]}" --motion dance --seed 2 &
run_study motion_dancers motion "${dancers[@]}" --seed 3 &
run_study motion_walkers motion --performers 12 --motion walk --samples 1200000 --seed 4 &
run_study tracking_dancers tracking "${dancers[@]}" &
run_study tracking_walkers tracking --performers 14 --motion walk --volume 7 7 3 --samples 500000 --frames 150 &
run_study tiles_dancers tiles "${dancers[@]}" &
wait
run_study tiles_ensemble tiles "${ensemble[@]}" --performers 14 --motion dance --samples 5000000 --tiles 20
run_study tiles_skirts tiles "${ensemble[@]}" --performers 5 --motion spin_with_cloth --samples 1600000 --tiles 8
