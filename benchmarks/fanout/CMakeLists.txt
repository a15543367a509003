pkg_check_modules(srt REQUIRED IMPORTED_TARGET srt)
find_program(NATS_SERVER nats-server PATHS /usr/sbin REQUIRED)
add_library(relay_fixture STATIC relay_fixture.cpp server_process.cpp)
target_include_directories(relay_fixture PUBLIC ${PROJECT_SOURCE_DIR}/benchmarks)
target_link_libraries(relay_fixture PUBLIC voxcast_operator voxcast_encoder Boost::headers fmt::fmt)

file(GLOB trial_sources CONFIGURE_DEPENDS *trial.cpp)
add_executable(fanout_benchmark main.cpp workload.cpp ${trial_sources})
target_include_directories(fanout_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(fanout_benchmark PRIVATE NATS_SERVER_PATH="${NATS_SERVER}")
target_link_libraries(fanout_benchmark PRIVATE relay_fixture CLI11::CLI11 OpenSSL::SSL
                      PkgConfig::srt nlohmann_json::nlohmann_json)

# Fails unless every viewer of a relay with several threads receives frames, all of them intact.
if(VOXCAST_BUILD_TESTS)
  add_test(NAME fanout_benchmark.SlowThreadedRelayDeliversIntactFrames
           COMMAND fanout_benchmark --systems voxcast --threads 2 --viewers 40 --mbps 2 --seconds 0.5
                   --receiver-threads 1)
endif()
