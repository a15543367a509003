#include "node/web_assets.h"

#include <map>
#include <memory>

#include <boost/beast/http/rfc7230.hpp>

#include "runtime/file.h"

namespace voxcast {
namespace {

std::string get_content_type(const std::filesystem::path& path) {
  static const std::map<std::string, std::string> content_types = {
      {".css", "text/css"},       {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript"}, {".png", "image/png"},
      {".svg", "image/svg+xml"},  {".wasm", "application/wasm"}};
  const auto match = content_types.find(path.extension());
  return match == content_types.end() ? "application/octet-stream" : match->second;
}

// The build writes a compressed copy beside each asset, named after its content coding.
HttpResponse select_response(const std::map<std::string, HttpResponse>& responses,
                             const std::string& path, const HttpHeaders& request_headers) {
  const auto plain = responses.find(path);
  if (plain == responses.end()) return {404, "text/plain", "not found\n"};
  const auto header = request_headers.find("accept-encoding");
  // Browsers send no weights, and the identity coding is right for any client that does.
  if (header == request_headers.end() || header->second.find(';') != std::string::npos)
    return plain->second;
  boost::beast::http::token_list codings(header->second);
  for (const char* const coding : {"br", "gzip"}) {
    const auto compressed = responses.find(path + "." + coding);
    if (compressed == responses.end() || !codings.exists(coding)) continue;
    HttpResponse response = compressed->second;
    response.content_type = plain->second.content_type;
    response.headers["Content-Encoding"] = coding;
    return response;
  }
  return plain->second;
}

}  // namespace

std::filesystem::path get_web_asset_directory() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() /
         "share/voxcast/web";
}

Result<HttpHandler> load_web_assets(const std::filesystem::path& directory,
                                    const std::string& index_path) {
  const auto responses = std::make_shared<std::map<std::string, HttpResponse>>();
  std::error_code error;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory, error)) {
    if (!entry.is_regular_file()) continue;
    Result<std::string> contents = read_text_file(entry.path());
    VOXCAST_RETURN_IF_ERROR(contents);
    const std::string path = "/" + entry.path().lexically_relative(directory).generic_string();
    // The names of bundled assets contain a hash of their contents.
    const char* const cache_control =
        path.starts_with("/assets/") ? "max-age=31536000, immutable" : short_cache_control;
    (*responses)[path] = {.content_type = get_content_type(entry.path()),
                          .headers = {{"Cache-Control", cache_control},
                                      {"X-Content-Type-Options", "nosniff"},
                                      {"Vary", "Accept-Encoding"}},
                          .shared_body = std::make_shared<const std::string>(*std::move(contents))};
  }
  if (!responses->contains(index_path))
    return make_error(ErrorCode::NotFound,
                      "web asset " + directory.string() + index_path + " does not exist");

  return HttpHandler([=](TimePoint, const HttpRequest& request, const HttpResponder& respond) {
    const std::string path = request.target.substr(0, request.target.find('?'));
    respond(select_response(*responses, path == "/" ? index_path : path, request.headers));
  });
}

}  // namespace voxcast
