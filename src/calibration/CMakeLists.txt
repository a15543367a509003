voxcast_add_module(calibration PUBLIC voxcast_core PRIVATE fmt::fmt Eigen3::Eigen TEST voxcast_scene)
