voxcast_add_module(render PUBLIC voxcast_replay voxcast_client voxcast_formats Eigen3::Eigen
                   PRIVATE fmt::fmt TBB::tbb)
