voxcast_add_module(
  simulator
  PUBLIC voxcast_scenario
  PRIVATE voxcast_archive voxcast_config voxcast_encoder voxcast_relay voxcast_rig voxcast_runtime Boost::headers fmt::fmt
          nlohmann_json::nlohmann_json TBB::tbb Threads::Threads
  TEST voxcast_runtime)
if(TARGET simulator_test)
  target_compile_definitions(simulator_test
                             PRIVATE VOXCAST_SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
endif()
