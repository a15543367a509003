voxcast_add_module(calibration PUBLIC voxcast_core PRIVATE Eigen3::Eigen TEST voxcast_scene)
