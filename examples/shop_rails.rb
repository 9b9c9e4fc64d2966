# PAGEFOLD_WRITERS=many pagefold run --looks-inside --files shop.sqlite3=shop -- ruby examples/shop_rails.rb
#
# An application needs only `pagefold run --looks-inside --files "$PWD/storage/production.sqlite3=shop" -- bin/rails server`.
# Its writers then take turns.
# With PAGEFOLD_WRITERS=many they run side by side, and each transaction needs what `retrying` does.
require "active_record"

ActiveRecord::Base.establish_connection(adapter: "sqlite3", database: "shop.sqlite3", timeout: 5000)
ActiveRecord::Base.connection.create_table(:visits, id: false, if_not_exists: true) { |table| table.text :client }

class Visit < ActiveRecord::Base
end

def retrying(attempts = 100, &work)
  ActiveRecord::Base.transaction(&work)
rescue ActiveRecord::StatementInvalid => error
  # A busy error means that nothing was saved.
  retry if error.cause.is_a?(SQLite3::BusyException) && (attempts -= 1) > 0
  raise
end

retrying { Visit.create!(client: "rails") }
