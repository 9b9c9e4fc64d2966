# Loads the extension before Rails opens its database.
if (extension = ENV["PAGEFOLD_EXTENSION"])
  require "sqlite3"
  SQLite3::Database.new(":memory:") do |loader|
    loader.enable_load_extension(true)
    loader.load_extension(extension)
  end
end
