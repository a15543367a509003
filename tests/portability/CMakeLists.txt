# A separate project, which scripts/check_portability.sh builds once for each instruction set.
cmake_minimum_required(VERSION 3.25)
project(voxcast_portability LANGUAGES CXX)

cmake_path(SET root NORMALIZE ${PROJECT_SOURCE_DIR}/../..)
include(${root}/cmake/compiler_options.cmake)
include(${root}/src/codec/compile_options.cmake)
set(CMAKE_POSITION_INDEPENDENT_CODE OFF)

file(GLOB sources CONFIGURE_DEPENDS ${root}/src/codec/*/*.cpp)
list(FILTER sources EXCLUDE REGEX "/codec/encoder/[^/]+$")
add_executable(decode_fixture decode_fixture.cpp ${sources} ${root}/src/codec/frame_units.cpp
                              ${root}/src/codec/ladder.cpp ${root}/src/formats/vxc_records.cpp)
target_include_directories(decode_fixture PRIVATE ${root}/src ${root}/tests)
target_compile_definitions(decode_fixture PRIVATE HWY_COMPILE_ONLY_STATIC XXH_INLINE_ALL)
target_compile_options(decode_fixture PRIVATE ${VOXCAST_CODEC_OPTIONS})
