add_executable(pipeline_benchmark main.cpp delta_measurement.cpp rate_measurement.cpp speed_measurement.cpp tile_measurement.cpp)
target_link_libraries(
  pipeline_benchmark PRIVATE voxcast_encoder voxcast_runtime voxcast_scenario CLI11::CLI11 fmt::fmt
                             nlohmann_json::nlohmann_json)
