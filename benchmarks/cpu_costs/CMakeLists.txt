add_executable(seat_benchmark seat_benchmark.cpp)
target_link_libraries(seat_benchmark PRIVATE voxcast_relay fmt::fmt)
