# The classes that are meant for src/; journal/slice-plan.md says where each goes.
add_library(slice_prototype STATIC cut_planner.cpp error_model.cpp head_finder.cpp slice_selector.cpp)
target_link_libraries(slice_prototype PUBLIC voxcast_codec PRIVATE Boost::headers)

add_executable(slice_benchmark main.cpp motion_study.cpp repeat_study.cpp show.cpp slice_design.cpp
                               tile_codec.cpp tile_study.cpp tracking_study.cpp view_study.cpp)
target_link_libraries(slice_benchmark PRIVATE slice_prototype voxcast_scenario codec_measurement
                                              Boost::headers)

if(VOXCAST_BUILD_TESTS)
  add_executable(slice_prototype_test prototype_test.cpp)
  target_link_libraries(slice_prototype_test PRIVATE slice_prototype GTest::gtest_main)
  gtest_discover_tests(slice_prototype_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       TEST_PREFIX slice_prototype.)
endif()
