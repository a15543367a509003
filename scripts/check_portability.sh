#!/usr/bin/env bash
# Usage: check_portability.sh                  The fixtures decode to the committed checksums in
#                                              WebAssembly. `make portability-test` runs this, and
#                                              checks the other platforms.
#        check_portability.sh --time FILE.vxc  Prints each frame's decode time with native 128-bit
#                                              SIMD and in WebAssembly.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
build_directory=$root/build/portability

check_fixtures() {
  for fixture in "$root"/tests/codec/fixtures/*.vxc; do
    "$@" <"$fixture" | diff "${fixture%.vxc}.txt" -
  done
}

build_decoder() {
  local name=$1
  shift
  cmake -S "$root/tests/portability" -B "$build_directory/$name" -G Ninja "$@" >/dev/null
  cmake --build "$build_directory/$name" -- --quiet
}

# With V8's fast API calls, a garbage collection inside a WASI call crashes Node.js 20 and 22.
run_wasm_decoder() {
  node --no-warnings --no-turbo-fast-api-calls "$root/tests/portability/run_wasi.mjs" \
    "$build_directory/wasm/bin/decode_fixture" "$@"
}

build_decoder wasm --toolchain "$root/cmake/toolchains/wasm32.cmake"

if [[ ${1-} == --time ]]; then
  build_decoder sse4 -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_CXX_FLAGS="-march=x86-64-v2 -maes -mpclmul"
  printf 'SSE4:        ' && "$build_directory/sse4/bin/decode_fixture" time <"$2"
  printf 'WebAssembly: ' && run_wasm_decoder time <"$2"
  exit
fi

check_fixtures run_wasm_decoder
echo "WebAssembly: the checksums match"
