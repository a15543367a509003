find_package(PNG REQUIRED)
voxcast_add_module(formats PUBLIC voxcast_codec
                   PRIVATE voxcast_runtime PNG::PNG PkgConfig::xxhash fmt::fmt TBB::tbb
                           PkgConfig::hwy_contrib
                   TEST voxcast_runtime)
