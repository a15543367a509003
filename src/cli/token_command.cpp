#include <fmt/chrono.h>
#include <fmt/format.h>

#include "cli/cluster_options.h"
#include "config/config_file.h"
#include "config/credential_directory.h"
#include "core/enum_names.h"
#include "operator/api/api_token.h"

namespace voxcast {
namespace {

struct TokenOptions {
  std::filesystem::path config_path;
  std::string name;
  std::vector<std::string> scope_names;
  std::uint32_t lifetime_s = 0;
};

Status print_new_token(const ApiTokenStore& store, const TokenOptions& options) {
  ApiGrant grant{.name = options.name};
  for (const std::string& name : options.scope_names)
    grant.scopes.insert(parse_enum<ApiScope>(api_scope_names, name).value());
  if (options.lifetime_s > 0) {
    grant.expiry_time = std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now()) +
                        std::chrono::seconds(options.lifetime_s);
  }
  const Result<std::string> token = store.create_token(grant);
  VOXCAST_RETURN_IF_ERROR(token);
  fmt::print("{}\n", *token);
  return {};
}

Status print_grants(const ApiTokenStore& store) {
  const Result<std::vector<ApiGrant>> grants = store.list_grants();
  VOXCAST_RETURN_IF_ERROR(grants);
  static constexpr std::string_view row_format = "{:<20} {:<20} {}\n";
  fmt::print(row_format, "NAME", "EXPIRES (UTC)", "SCOPES");
  for (const ApiGrant& grant : *grants) {
    std::vector<std::string_view> scopes;
    std::ranges::transform(grant.scopes, std::back_inserter(scopes), get_scope_name);
    const std::string expiry =
        grant.expiry_time
            ? fmt::format("{:%F %T}", fmt::gmtime(grant.expiry_time->time_since_epoch().count()))
            : "never";
    fmt::print(row_format, grant.name, expiry, fmt::join(scopes, " "));
  }
  return {};
}

Status run_action(const std::string& action, const TokenOptions& options) {
  const Result<ClusterConfig> config = load_config(options.config_path);
  VOXCAST_RETURN_IF_ERROR(config);
  const ApiTokenStore store(CredentialDirectory{config->credentials_directory}.get_api_tokens());
  if (action == "create") return print_new_token(store, options);
  return action == "list" ? print_grants(store) : store.revoke_token(options.name);
}

CommandRunner add_token_command(CLI::App& command) {
  const auto options = std::make_shared<TokenOptions>();
  add_config_option(command, options->config_path);
  command.require_subcommand(1);
  CLI::App* const create = command.add_subcommand("create", "Create a token and print it, once");
  command.add_subcommand("list", "List the tokens and their scopes")->fallthrough();
  CLI::App* const revoke = command.add_subcommand("revoke", "Refuse a token from now on");
  for (CLI::App* const action : {create, revoke})
    action->fallthrough()->add_option("name", options->name, "The token's name")->required();
  create->add_option("--scope", options->scope_names, "What the token may do; may be repeated")
      ->required()
      ->allow_extra_args(false)
      ->delimiter(',')
      ->check(
          CLI::IsMember(std::vector<std::string>(api_scope_names.begin(), api_scope_names.end())));
  add_duration_option(*create, "--valid-for", options->lifetime_s,
                      "Time until the token expires; by default it never does");
  return [&command, options] {
    return report_status(run_action(command.get_subcommands().front()->get_name(), *options));
  };
}

const CommandRegistration registration("token", "Create, list or revoke tokens of the HTTP API",
                                       add_token_command);

}  // namespace
}  // namespace voxcast
