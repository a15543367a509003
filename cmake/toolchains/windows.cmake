# Cross-compiles to x86-64 Windows with the runtime of Debian's g++-mingw-w64-x86-64-posix. Clang's
# decoder is much faster than GCC's (journal/portable-viewer.md).
set(CMAKE_SYSTEM_NAME Windows)
set(CMAKE_SYSTEM_PROCESSOR AMD64)
set(CMAKE_C_COMPILER clang-19)
set(CMAKE_CXX_COMPILER clang++-19)
set(CMAKE_C_COMPILER_TARGET x86_64-w64-mingw32)
set(CMAKE_CXX_COMPILER_TARGET x86_64-w64-mingw32)
set(CMAKE_RC_COMPILER x86_64-w64-mingw32-windres)
set(CMAKE_FIND_ROOT_PATH_MODE_INCLUDE ONLY)
set(CMAKE_FIND_ROOT_PATH_MODE_LIBRARY ONLY)

# Selects the posix variant of the runtime; the win32 variant lacks std::thread.
execute_process(COMMAND x86_64-w64-mingw32-g++-posix -print-libgcc-file-name
                OUTPUT_VARIABLE libgcc_path COMMAND_ERROR_IS_FATAL ANY)
cmake_path(GET libgcc_path PARENT_PATH runtime_directory)
set(CMAKE_CXX_FLAGS_INIT "-femulated-tls -nostdinc++ -isystem ${runtime_directory}/include/c++ \
-isystem ${runtime_directory}/include/c++/x86_64-w64-mingw32")
# The results need no MinGW runtime DLL.
set(CMAKE_EXE_LINKER_FLAGS_INIT "-fuse-ld=lld -static -pthread -L${runtime_directory}")
set(CMAKE_SHARED_LINKER_FLAGS_INIT ${CMAKE_EXE_LINKER_FLAGS_INIT})
