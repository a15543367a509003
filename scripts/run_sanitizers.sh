#!/usr/bin/env bash
# Runs the unit tests under a sanitizer preset: asan (with UBSan) or tsan. The asan preset also runs
# a live cluster, and each fuzzer briefly from a fixed seed.
set -euo pipefail
cd "$(dirname "$0")/.."
preset=$1

targets=(all)
test_pattern=.
if [[ $preset == tsan ]]; then
  # Debian's oneTBB is not instrumented, so TSan reports each of its hand-overs as a race. That
  # excludes the modules formats, node, operator, replay, scenario, loadtest and simulator.
  threaded_modules=(archive audio backbone client codec encoder fusion relay rig runtime sdk transport)
  targets=(voxcast "${threaded_modules[@]/%/_test}")
  test_pattern="^($(IFS='|' && echo "${threaded_modules[*]}"))[.]"
fi

cmake --preset "$preset"
cmake --build --preset "$preset" --target "${targets[@]}"
ctest --preset "$preset" -j "$(nproc)" --tests-regex "$test_pattern" --exclude-regex Slow
[[ $preset == asan ]] || exit 0

VOXCAST_BUILD_DIRECTORY=build/$preset /usr/bin/python3 -m pytest tests/system/test_operation.py
for fuzzer in "build/$preset/bin/"*_fuzzer; do
  echo "Running $fuzzer"
  "$fuzzer" -seed=1 -runs=5000 -max_total_time=10 -verbosity=0 -artifact_prefix="build/$preset/"
done
