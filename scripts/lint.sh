#!/usr/bin/env bash
# Checks the module order, formatting, clang-tidy, ESLint and TypeScript. Needs a release build.
# Given a commit, clang-tidy checks only the sources that are new or changed since then.
# For scripts/run_tests.py: --without-tidy, --list-tidy-sources and --tidy SOURCE run one step.
set -euo pipefail
cd "$(dirname "$0")/.."

list_sources() {
  find src include tests benchmarks examples web/wasm -regex ".*\.\($1\)"
}

list_changed_files() {
  git diff --name-only "$1"
  git ls-files --others --exclude-standard
}

# The RealSense driver's sources are checked only where the build has found librealsense.
list_tidy_sources() {
  local excluded='^$'
  grep -qs realsense_driver.cpp build/release/compile_commands.json || excluded=/realsense/
  list_sources 'c\|cpp' | grep -v "$excluded" | sort
}

run_other_linters() {
  scripts/check_module_order.py
  list_sources 'c\|cpp\|h' | xargs clang-format-19 --dry-run --Werror
  npm --prefix web run --silent lint
}

# Reads paths from standard input. A file that only other builds compile, such as a fuzzer, borrows
# the flags of a neighbor.
run_tidy() {
  xargs -r -P "$(nproc)" -n 1 clang-tidy-19 -p build/release --quiet \
    --extra-arg=-fno-caret-diagnostics --extra-arg=-Wno-unknown-attributes \
    --extra-arg="-I$PWD/src" --extra-arg="-I$PWD/tests"
}

case ${1-} in
  --without-tidy) run_other_linters ;;
  --list-tidy-sources) list_tidy_sources ;;
  --tidy) run_tidy <<<"$2" ;;
  '')
    run_other_linters
    list_tidy_sources | run_tidy
    ;;
  *)
    run_other_linters
    list_changed_files "$1" | sort | comm -12 - <(list_tidy_sources) | run_tidy
    ;;
esac
