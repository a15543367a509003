#!/usr/bin/env bash
# Usage: check_portability.sh                  The fixtures decode to the committed checksums on every
#                                              x86-64 SIMD target, in WebAssembly, on arm64 and on
#                                              Windows. The last two also play a live show.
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

cd "$root"
cmake --build --preset release --target codec_test viewer_probe voxcast -- --quiet
build/release/bin/codec_test --gtest_filter='*SimdTargetTest.FixtureDecodes*'

build_viewer() {
  scripts/build_viewer_dependencies.sh "$1"
  cmake --preset "viewer-$1" -DCMAKE_CXX_COMPILER_LAUNCHER=ccache >/dev/null
  cmake --build "build/viewer-$1" -- --quiet
}

build_viewer arm64 &
build_viewer windows
wait $!
/usr/bin/python3 -m pytest tests/portability
