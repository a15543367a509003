voxcast_add_module(replay PUBLIC voxcast_operator
                   PRIVATE voxcast_formats fmt::fmt spdlog::spdlog TBB::tbb)
