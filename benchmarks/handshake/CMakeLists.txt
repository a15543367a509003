add_executable(handshake_benchmark handshake_benchmark.cpp)
target_link_libraries(handshake_benchmark PRIVATE voxcast_transport voxcast_security voxcast_runtime
                                                  OpenSSL::SSL fmt::fmt)
