voxcast_add_module(runtime PUBLIC voxcast_core Threads::Threads PRIVATE Boost::headers fmt::fmt)
