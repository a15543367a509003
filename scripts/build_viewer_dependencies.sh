#!/usr/bin/env bash
# Usage: build_viewer_dependencies.sh arm64|windows|android
#
# Fills build/viewer-PLATFORM/dependencies with static libraries for the preset viewer-PLATFORM, from
# the Debian packages of this machine's mirrors. It changes nothing outside build/.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
platform=${1-}
case $platform in
  arm64) host=aarch64-linux-gnu compiler=aarch64-linux-gnu-gcc ;;
  windows)
    host=x86_64-w64-mingw32 compiler=x86_64-w64-mingw32-gcc-posix
    openssl_target=(mingw64 "--cross-compile-prefix=$host-" CC=gcc-posix)
    ;;
  android)
    PATH=${ANDROID_NDK_ROOT:?must name the NDK directory}/toolchains/llvm/prebuilt/linux-x86_64/bin:$PATH
    host=aarch64-linux-android compiler=aarch64-linux-android29-clang
    openssl_target=(android-arm64 -D__ANDROID_API__=29)
    ;;
  *) echo "usage: $0 arm64|windows|android" >&2 && exit 2 ;;
esac
prefix=$root/build/viewer-$platform/dependencies
work_directory=$prefix/work
job_count=${JOB_COUNT:-$(nproc)}

# Has its own package lists, so that the system needs neither deb-src lines nor a second architecture.
run_apt() {
  apt-get -qq -o "Dir::Etc::SourceList=$work_directory/sources.list" -o Dir::Etc::SourceParts=- \
    -o "Dir::State::Lists=$work_directory/lists" -o "Dir::Cache=$work_directory" \
    -o APT::Architectures=arm64 -o Acquire::Retries=3 "$@"
}

update_package_lists() {
  apt-get indextargets --format '$(REPO_URI) $(RELEASE) main' 'Origin: Debian' |
    sort -u | sed 's/.*/deb [arch=arm64] &\ndeb-src &/' >sources.list
  [[ -s sources.list ]] || { echo "apt knows no Debian mirror; run apt-get update" && exit 1; }
  run_apt update
}

install_openssl() (
  if [[ $platform == arm64 ]]; then
    run_apt download libssl-dev:arm64
    dpkg-deb --extract libssl-dev_*.deb openssl
    cp -r openssl/usr/include/{,$host/}openssl "$prefix/include"
    cp openssl/usr/lib/$host/lib{ssl,crypto}.a "$prefix/lib"
    return
  fi
  run_apt source openssl
  cd openssl-*/
  # The omitted features are those that no TLS or DTLS session with a relay uses.
  ./Configure "${openssl_target[@]}" -O2 no-{shared,module,dso,engine,legacy,tests,autoload-config} \
    no-{aria,bf,blake2,camellia,cast,cmp,cms,comp,ct,des,dsa,ec2m,idea,md4,mdc2,ocb,ocsp,rc2,rc4} \
    no-{rmd160,scrypt,seed,siv,sm2,sm3,sm4,srp,ts,ui-console,whirlpool}
  make -j "$job_count" build_libs
  cp -r include/openssl "$prefix/include"
  cp lib{ssl,crypto}.a "$prefix/lib"
)

install_opus() (
  run_apt source opus
  cd opus-*/
  ./configure "--host=$host" "CC=$compiler" CFLAGS=-O2 "--prefix=$prefix" --with-pic \
    --disable-{shared,doc,extra-programs,maintainer-mode,dependency-tracking}
  make -j "$job_count" install
)

install_highway() {
  run_apt source highway
  cmake -S highway-*/ -B highway -G Ninja --toolchain "$root/cmake/toolchains/$platform.cmake" \
    --install-prefix "$prefix" -DCMAKE_BUILD_TYPE=Release -DCMAKE_INSTALL_LIBDIR=lib \
    -DBUILD_TESTING=OFF -DHWY_ENABLE_{CONTRIB,EXAMPLES,TESTS}=OFF
  cmake --build highway -j "$job_count" --target install
}

# The copy of this script marks a complete installation.
cmp -s "$0" "$prefix/installed_by.sh" && exit
script=$(realpath "$0")
rm -rf "$prefix"
mkdir -p "$prefix"/{include,lib} "$work_directory/lists/partial"
ln -s /usr/include/{boost,fmt,xxhash.h} "$prefix/include" # Used as headers only.
cd "$work_directory"
echo "Building the viewer's dependencies for $platform"
exec 3>&2 >"$prefix/build.log" 2>&1
trap '(($? == 0)) || tail -n 40 "$prefix/build.log" >&3' EXIT
update_package_lists
install_highway
install_openssl
install_opus
rm -rf "$work_directory"
cp "$script" "$prefix/installed_by.sh"
