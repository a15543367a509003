# The client core for browsers. web/CMakeLists.txt builds this project with the wasm32 toolchain.
cmake_minimum_required(VERSION 3.25)
project(voxcast_core LANGUAGES CXX)

set(src ${PROJECT_SOURCE_DIR}/../../src)
file(GLOB sources CONFIGURE_DEPENDS
     *.cpp
     ${src}/audio/playout/*.cpp
     ${src}/client/*.cpp
     ${src}/client/session/*.cpp
     ${src}/codec/frame_units.cpp
     ${src}/codec/ladder.cpp
     ${src}/codec/*/*.cpp
     ${src}/core/address.cpp
     ${src}/core/stage_state.cpp
     ${src}/delivery/media_receiver.cpp
     ${src}/delivery/playout_buffer.cpp
     ${src}/delivery/receiver/*.cpp
     ${src}/delivery/wire/*.cpp
     ${src}/protocol/*.cpp)
list(FILTER sources EXCLUDE REGEX "/codec/encoder/[^/]+$")

add_executable(voxcast_core.wasm ${sources})
target_include_directories(voxcast_core.wasm PRIVATE ${src})
target_compile_features(voxcast_core.wasm PRIVATE cxx_std_20)
include(${src}/codec/compile_options.cmake)
target_compile_options(voxcast_core.wasm PRIVATE ${VOXCAST_CODEC_OPTIONS})
target_link_options(voxcast_core.wasm PRIVATE -mexec-model=reactor -Wl,--strip-all)
