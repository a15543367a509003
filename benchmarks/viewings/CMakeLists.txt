add_executable(viewing_benchmark viewing_benchmark.cpp)
target_link_libraries(viewing_benchmark PRIVATE voxcast_node CLI11::CLI11 fmt::fmt)
