# The optional driver of RealSense cameras: a program that `voxcast rig` executes. `make realsense` puts
# librealsense into build/librealsense; CMAKE_PREFIX_PATH names any other installation.
find_path(REALSENSE_INCLUDE_DIRECTORY librealsense2/rs.hpp HINTS ${PROJECT_SOURCE_DIR}/build/librealsense/include)
find_library(REALSENSE_LIBRARY realsense2 HINTS ${PROJECT_SOURCE_DIR}/build/librealsense/lib)
if(VOXCAST_SANITIZERS)
  return()
endif()
if(NOT EXISTS ${REALSENSE_LIBRARY} OR NOT EXISTS ${REALSENSE_INCLUDE_DIRECTORY})
  message(STATUS "librealsense was not found, so images = \"realsense\" is unavailable; see `make realsense`")
  return()
endif()

add_library(realsense_driver STATIC realsense_driver.cpp realsense_images.cpp realsense_stream.cpp)
target_include_directories(realsense_driver SYSTEM PUBLIC ${REALSENSE_INCLUDE_DIRECTORY})
# librealsense comes first: it exports an older xxHash, and crashes on a .bag file with the system's.
target_link_libraries(realsense_driver PUBLIC ${REALSENSE_LIBRARY} voxcast_rig voxcast_runtime fmt::fmt)

add_executable(voxcast-realsense main.cpp)
target_link_libraries(voxcast-realsense PRIVATE realsense_driver voxcast_node)
cmake_path(GET REALSENSE_LIBRARY PARENT_PATH library_directory)
set_target_properties(voxcast-realsense PROPERTIES INSTALL_RPATH ${library_directory})
install(TARGETS voxcast-realsense COMPONENT realsense EXCLUDE_FROM_ALL)

if(VOXCAST_BUILD_TESTS)
  set(test_directory ${PROJECT_SOURCE_DIR}/tests/realsense)
  add_executable(realsense_test ${test_directory}/realsense_driver_test.cpp)
  target_link_libraries(realsense_test PRIVATE realsense_driver GTest::gmock GTest::gtest_main)
  add_executable(record_realsense_bag ${test_directory}/record_realsense_bag.cpp)
  target_link_libraries(record_realsense_bag PRIVATE realsense_driver)
  foreach(target realsense_test record_realsense_bag)
    target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  endforeach()
  gtest_discover_tests(realsense_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_PREFIX realsense.)
endif()
