pkg_check_modules(apriltag REQUIRED IMPORTED_TARGET apriltag)
find_path(APRILTAG_INCLUDE_DIRECTORY apriltag.h PATH_SUFFIXES apriltag REQUIRED)
voxcast_add_module(calibration PUBLIC voxcast_core PRIVATE fmt::fmt Eigen3::Eigen PkgConfig::apriltag
                   TEST voxcast_scene marker_scene)
target_include_directories(voxcast_calibration SYSTEM PRIVATE ${APRILTAG_INCLUDE_DIRECTORY})
