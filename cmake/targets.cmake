# voxcast_add_module(NAME [PUBLIC libraries...] [PRIVATE libraries...] [TEST libraries...])
#
# Creates the library voxcast_NAME from **.cpp in the calling directory, src/PATH, the test program
# NAME_test from tests/PATH/**.cpp, and one libFuzzer program from each tests/PATH/**_fuzzer.cpp.
function(voxcast_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" "PUBLIC;PRIVATE;TEST")
  file(RELATIVE_PATH module_path ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${module_path}/*.cpp)
  if(sources)
    add_library(voxcast_${name} STATIC ${sources})
    target_include_directories(voxcast_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
    target_link_libraries(voxcast_${name} PUBLIC ${module_PUBLIC} PRIVATE ${module_PRIVATE})
  else()
    add_library(voxcast_${name} INTERFACE)
    target_link_libraries(voxcast_${name} INTERFACE ${module_PUBLIC})
  endif()

  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${module_path}/*.cpp)
  set(fuzzer_sources ${test_sources})
  list(FILTER test_sources EXCLUDE REGEX "_fuzzer\\.cpp$")
  list(FILTER fuzzer_sources INCLUDE REGEX "_fuzzer\\.cpp$")

  if(VOXCAST_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    # Optimizing GoogleTest's macros takes longer than it saves; the code under test is optimized.
    target_compile_options(${name}_test PRIVATE -O0)
    target_link_libraries(${name}_test PRIVATE voxcast_${name} ${module_TEST} GTest::gmock
                                               GTest::gtest_main ${RAPIDCHECK_LIBRARY})
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         TEST_PREFIX ${name}. WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  endif()

  if(VOXCAST_BUILD_FUZZERS)
    foreach(source IN LISTS fuzzer_sources)
      cmake_path(GET source STEM fuzzer)
      add_executable(${fuzzer} ${source})
      target_include_directories(${fuzzer} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
      target_link_libraries(${fuzzer} PRIVATE voxcast_${name} ${module_TEST})
      target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
    endforeach()
  endif()
endfunction()
