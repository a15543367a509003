add_library(marker_scene STATIC marker_scene.cpp)
target_include_directories(marker_scene PUBLIC ${PROJECT_SOURCE_DIR}/benchmarks)
target_link_libraries(marker_scene PUBLIC voxcast_calibration PRIVATE Eigen3::Eigen)

add_executable(marker_cameras marker_cameras.cpp)
target_link_libraries(marker_cameras PRIVATE marker_scene voxcast_sdk CLI11::CLI11 fmt::fmt)
