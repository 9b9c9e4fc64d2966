# Redmine's pages: logging in, issues with notes, subtasks, relations, watchers and time, wiki pages and news.
ROWS = 500
ROUNDS = 30
PASSWORD = "correct horse battery"

ActionController::Base.allow_forgery_protection = false
ActionMailer::Base.perform_deliveries = false
ActiveJob::Base.queue_adapter = :inline

def fill
  ActiveRecord::Migration.verbose = false
  ActiveRecord::MigrationContext.new(Rails.root.join("db/migrate"), ActiveRecord::SchemaMigration).migrate
  ActiveRecord::Base.descendants.each(&:reset_column_information)
  Redmine::DefaultData::Loader.load("en")
  User.current = admin = User.find_by!(login: "admin")
  admin.update!(password: PASSWORD, must_change_passwd: false)
  project = Project.create!(name: "Shop", identifier: "shop")
  Member.create!(project: project, user: admin, roles: [Role.givable.first])
  Issue.transaction do
    ROWS.times do |number|
      issue = Issue.create!(project: project, tracker: Tracker.first, author: admin, subject: "old#{number}")
      issue.init_journal(admin, "Seen.").save!
    end
  end
end

def play(number)
  browser = ActionDispatch::Integration::Session.new(Rails.application)
  submit = lambda do |method, path, fields = {}|
    status = browser.process(method, path, params: fields)
    raise "#{path} gave #{status}" unless status == 302
  end
  name = "new#{number}"
  submit.call(:post, "/login", username: "admin", password: PASSWORD)
  person = { login: name, firstname: "Ann", lastname: name, mail: "#{name}@example.com", password: PASSWORD }
  submit.call(:post, "/users", user: person)
  user = User.find_by!(login: name).id
  submit.call(:post, "/projects/shop/memberships", membership: { user_ids: [user], role_ids: [Role.givable.first.id] })
  report = { subject: name, description: "Many words. " * 500, watcher_user_ids: [user] }
  submit.call(:post, "/projects/shop/issues", issue: report)
  issue = Issue.last.id
  submit.call(:patch, "/issues/#{issue}", issue: { notes: "Mine.", assigned_to_id: user, status_id: 2 })
  submit.call(:post, "/projects/shop/issues", issue: { subject: "Part", parent_issue_id: issue, estimated_hours: 1.5 })
  part = Issue.last.id
  submit.call(:post, "/issues/#{issue}/relations", relation: { relation_type: "relates", issue_to_id: number + 1 })
  time = { issue_id: part, hours: 0.5, activity_id: TimeEntryActivity.first.id }
  submit.call(:post, "/time_entries", time_entry: time)
  submit.call(:patch, "/issues/#{part}", issue: { status_id: 5, done_ratio: 100 })
  submit.call(:delete, "/issues/#{part}", todo: "destroy")
  ["A start.", "Many words. " * 1000].each do |text|
    submit.call(:put, "/projects/shop/wiki/#{name}", content: { text: text })
  end
  submit.call(:post, "/projects/shop/news", news: { title: name, description: "Words." })
  submit.call(:post, "/news/#{News.last.id}/comments", comment: { comments: "Good." })
  submit.call(:post, "/logout")
end

if ARGV.last == "fill"
  fill
  play(0)
else
  (1..ROUNDS).each { |number| play(number) }
end
ActiveRecord::Base.connection_pool.disconnect!
