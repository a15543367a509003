#pragma once

// The platform's Berkeley sockets.
#ifdef _WIN32
#include <winsock2.h>
#include <ws2tcpip.h>
#else
#include <arpa/inet.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#endif

namespace voxcast {

using NativeSocket = decltype(socket(0, 0, 0));

}  // namespace voxcast
