// lazuli backup, restore
#include "cli/commands.h"
#include "cli/exit.h"
#include "cli/format.h"
#include "cli/streams.h"
#include "store/records/backup_file.h"

namespace lazuli::cli {
namespace {

struct BackupOptions {
  ClusterOption cluster;
  std::string file;
  std::string data_dir;
};

void back_up(const BackupOptions& options) {
  const net::ClusterConfig config = options.cluster.load();
  if (!config.credential.identity.is_member()) throw ExitError(kUnavailable, "that needs the cluster key");
  store::Client(config).back_up(options.file);
  tell("Wrote {} ({}). It holds every user's programs and results.\n", options.file,
       format_bytes(std::filesystem::file_size(options.file)));
}

void restore(const BackupOptions& options) {
  store::make_restored_folder(options.file, options.data_dir,
                              options.cluster.given() ? options.cluster.load().id : std::nullopt);
  tell(
      "Restored {}. Start the replicas once all three have been restored from this file. Users are then "
      "refused until you run `lazuli cluster accept-loss`.\n",
      options.data_dir);
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  const Command<BackupOptions> saving(app, "backup", "Copy the whole store to one file, with the cluster key",
                                      "  lazuli backup /backups/monday.db --cluster /etc/lazuli", back_up);
  saving.parser.add_option("FILE", saving.options->file, "The file to write")->required();
  saving.options->cluster.add_to(saving.parser);

  const Command<BackupOptions> restoring(app, "restore", "Make a stopped replica's folder from a backup",
                                         "  lazuli restore /backups/monday.db --data /var/lib/lazuli/replica",
                                         restore);
  restoring.parser.add_option("FILE", restoring.options->file, "A file that `lazuli backup` wrote")
      ->required();
  restoring.parser.add_option("--data", restoring.options->data_dir, "The replica's folder")
      ->type_name("DIR")
      ->required();
  restoring.options->cluster.add_to(restoring.parser);
}

}  // namespace lazuli::cli
