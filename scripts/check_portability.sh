#!/usr/bin/env bash
# Usage: check_portability.sh                  The fixtures decode to the committed checksums on every
#                                              x86-64 SIMD target, on arm64 and in WebAssembly.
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

run_wasm_decoder() {
  node --no-warnings "$root/tests/portability/run_wasi.mjs" \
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

build_decoder arm64 -DCMAKE_SYSTEM_NAME=Linux -DCMAKE_CXX_COMPILER=aarch64-linux-gnu-g++ \
  -DCMAKE_EXE_LINKER_FLAGS=-static
check_fixtures qemu-aarch64 "$build_directory/arm64/bin/decode_fixture"
echo "arm64: the checksums match"

cd "$root"
cmake --build --preset release --target codec_test -- --quiet
build/release/bin/codec_test --gtest_filter='*SimdTargetTest.FixtureDecodes*'
