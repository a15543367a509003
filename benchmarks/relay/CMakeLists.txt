add_executable(relay_benchmark main.cpp tiled_source.cpp)
target_link_libraries(relay_benchmark PRIVATE relay_fixture voxcast_loadtest CLI11::CLI11)
