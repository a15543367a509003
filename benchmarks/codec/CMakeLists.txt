add_executable(train_occupancy_models scene_frames.cpp training/main.cpp training/model_fitting.cpp
                                      training/nibble_statistics.cpp training/training_clouds.cpp)
target_link_libraries(train_occupancy_models PRIVATE voxcast_fusion voxcast_scene voxcast_codec fmt::fmt)

find_library(DRACO_LIBRARY draco REQUIRED)
add_executable(codec_benchmark main.cpp distortion.cpp draco_measurement.cpp voxcast_measurement.cpp
                               scene_frames.cpp ${PROJECT_SOURCE_DIR}/src/scenario/quality/point_index.cpp)
target_link_libraries(codec_benchmark PRIVATE voxcast_formats voxcast_fusion
                      voxcast_scene CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json PkgConfig::hwy
                      PkgConfig::hwy_contrib TBB::tbb ${DRACO_LIBRARY})
