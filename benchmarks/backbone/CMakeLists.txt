add_executable(backbone_benchmark main.cpp)
target_link_libraries(backbone_benchmark PRIVATE relay_fixture voxcast_archive CLI11::CLI11)
