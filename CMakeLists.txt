cmake_minimum_required(VERSION 3.25)
project(voxcast VERSION 0.3.0 DESCRIPTION "Live volumetric video" LANGUAGES C CXX)

option(VOXCAST_BUILD_TESTS "Build the tests" ON)
option(VOXCAST_VIEWER_ONLY "Build only libvoxcast_viewer, without the dependencies of a node" OFF)
option(VOXCAST_BUILD_FUZZERS "Build the libFuzzer targets; requires Clang" OFF)
set(VOXCAST_SANITIZERS "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

include(GNUInstallDirs)
include(cmake/compiler_options.cmake)
if(VOXCAST_VIEWER_ONLY)
  include(cmake/viewer_only.cmake)
  return()
endif()
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# In dependency order: a module includes headers only from the modules before it.
set(VOXCAST_MODULES
    core codec scene calibration fusion runtime audio formats security transport protocol cluster control
    timing viewing delivery timeshift backbone relay rig encoder archive client config node realsense operator replay render sdk
    harness/scenario harness/loadtest harness/simulator cli)

enable_testing()
foreach(module IN LISTS VOXCAST_MODULES)
  if(EXISTS ${PROJECT_SOURCE_DIR}/src/${module}/CMakeLists.txt)
    add_subdirectory(src/${module})
  endif()
endforeach()
foreach(directory benchmarks examples web deploy)
  if(EXISTS ${PROJECT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()
