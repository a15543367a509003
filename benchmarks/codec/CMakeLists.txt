add_library(codec_measurement STATIC distortion.cpp measurement.cpp scene_frames.cpp
                                     ${PROJECT_SOURCE_DIR}/src/harness/scenario/quality/point_index.cpp)
target_link_libraries(codec_measurement PUBLIC voxcast_formats voxcast_fusion voxcast_scene
                      CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json PkgConfig::hwy
                      PkgConfig::hwy_contrib TBB::tbb)

add_executable(train_geometry_models training/implicit_surfaces.cpp training/main.cpp
                                     training/network_trainer.cpp training/training_clouds.cpp
                                     training/training_samples.cpp)
target_link_libraries(train_geometry_models PRIVATE codec_measurement Eigen3::Eigen)

add_executable(train_color_model training/color_model.cpp training/context_clustering.cpp)
target_link_libraries(train_color_model PRIVATE codec_measurement Eigen3::Eigen)

add_executable(geometry_benchmark geometry_benchmark.cpp)
target_link_libraries(geometry_benchmark PRIVATE codec_measurement)

add_executable(rate_distortion rate_distortion.cpp)
target_link_libraries(rate_distortion PRIVATE codec_measurement voxcast_encoder)

find_library(DRACO_LIBRARY draco REQUIRED)
add_executable(codec_benchmark main.cpp draco_measurement.cpp voxcast_measurement.cpp)
target_link_libraries(codec_benchmark PRIVATE codec_measurement ${DRACO_LIBRARY})
