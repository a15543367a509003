#!/usr/bin/env bash
# Checks the module order, formatting, clang-tidy, ESLint and TypeScript. Needs a release build.
# Given a commit, clang-tidy checks only the sources that are new or changed since then.
set -euo pipefail
cd "$(dirname "$0")/.."

list_sources() {
  find src include tests benchmarks examples web/wasm -regex ".*\.\($1\)"
}

list_changed_files() {
  git diff --name-only "$1"
  git ls-files --others --exclude-standard
}

tidy_sources=$(list_sources 'c\|cpp' | sort)
if (($# > 0)); then
  tidy_sources=$(list_changed_files "$1" | sort | comm -12 - <(echo "$tidy_sources"))
fi

scripts/check_module_order.py
list_sources 'c\|cpp\|h' | xargs clang-format-19 --dry-run --Werror
npm --prefix web run --silent lint
# A file that only other builds compile, such as a fuzzer, borrows the flags of a neighbor.
echo "$tidy_sources" | xargs -r -P "$(nproc)" -n 1 clang-tidy-19 -p build/release --quiet \
  --extra-arg=-fno-caret-diagnostics --extra-arg=-Wno-unknown-attributes \
  --extra-arg="-I$PWD/src" --extra-arg="-I$PWD/tests"
