# The client core for browsers. web/CMakeLists.txt builds this project with the wasm32 toolchain.
cmake_minimum_required(VERSION 3.25)
project(voxcast_core LANGUAGES CXX)

include(../../cmake/client_core_sources.cmake)
set(src ${PROJECT_SOURCE_DIR}/../../src)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)

add_executable(voxcast_core.wasm ${sources} ${VOXCAST_CLIENT_CORE_SOURCES})
target_include_directories(voxcast_core.wasm PRIVATE ${src})
target_compile_features(voxcast_core.wasm PRIVATE cxx_std_20)
include(${src}/codec/compile_options.cmake)
target_compile_options(voxcast_core.wasm PRIVATE ${VOXCAST_CODEC_OPTIONS})
target_link_options(voxcast_core.wasm PRIVATE -mexec-model=reactor -Wl,--strip-all)
