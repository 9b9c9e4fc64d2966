"""Web applications under their usual servers. Each writer is a browser, and an operation is one request."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import requests

from places import LONGEST, Hung, Outcome, output

PASSWORD = "correct horse battery"
MOST_WRITERS = 64


class Site:
    def use(self, place, folder, writers, rounds):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        self.url, outcome = f"http://{address}", Outcome()

        def write(writer):
            for round in range(rounds):
                response = self.add(writer, name := f"new-{writer}-{round}")
                yield name, response.status_code

        with self.serve(place, folder, address, writers) as server, ThreadPoolExecutor(writers) as pool:
            try:
                self.wait_for(server, folder)
                self.log_in()
                # A worker loads much of its code at its first request.
                list(pool.map(lambda _: self.request("get", self.front), range(3 * writers)))
                started = time.monotonic()
                answers = sum(pool.map(lambda writer: list(write(writer)), range(writers)), [])
            except requests.Timeout as error:
                raise Hung(error) from error
            outcome.seconds = time.monotonic() - started
        outcome.acknowledged += [name for name, status in answers if status == self.success]
        outcome.failures.update(f"status {status}" for _, status in answers if status != self.success)
        return outcome

    def wait_for(self, server, folder):
        self.cookies, deadline = {}, time.monotonic() + LONGEST
        while server.poll() is None and time.monotonic() < deadline:
            try:
                return self.request("get", self.front)
            except requests.ConnectionError:
                time.sleep(0.1)
        raise RuntimeError(f"the server did not start:\n{(folder / 'log').read_text()}")

    def request(self, method, path, **options):
        with requests.Session() as browser:
            browser.trust_env = False
            options |= {"cookies": self.cookies, "allow_redirects": False, "timeout": LONGEST}
            return browser.request(method, self.url + path, **options)


class Django(Site):
    """The admin of what `startproject` makes, under gunicorn. An operation adds a group with three permissions."""

    file, front, success = "db.sqlite3", "/admin/login/", 302
    start_project, settings = ["django-admin", "startproject"], "project.settings"

    def __init__(self, mode=None, retries=False):
        self.mode, self.retries = mode, retries

    def make(self, folder):
        output(*self.start_project, "project", ".", cwd=folder)
        output("python", "manage.py", "migrate", cwd=folder)
        output("python", "manage.py", "shell", "--command", self.filling(), cwd=folder)

    def filling(self):
        return f"User.objects.create_superuser('root', password={PASSWORD!r})"

    def serve(self, place, folder, address, writers):
        lines = [f"from {self.settings} import *", "DEBUG, ALLOWED_HOSTS = False, ['*']"]
        lines += ["LOGGING = {'version': 1, 'handlers': {'all': {'class': 'logging.StreamHandler'}}}"]
        lines += ["LOGGING |= {'root': {'handlers': ['all']}, 'disable_existing_loggers': False}"]
        lines += [f"DATABASES['default']['OPTIONS'] = {{'transaction_mode': {self.mode!r}}}"]
        if self.retries and place.has_package:
            lines += ["DATABASES['default'] |= {'ENGINE': 'pagefold.django', 'NAME': 'shop'}"]
            lines += ["MIDDLEWARE.insert(0, 'pagefold.django.middleware.RetryMiddleware')"]
        (folder / "deployed.py").write_text("\n".join(lines))
        command = ["gunicorn", "--workers=8", f"--threads={-(-writers // 8)}", f"--bind={address}"]
        return place.start([*command, "project.wsgi"], folder, {"DJANGO_SETTINGS_MODULE": "deployed"})

    def log_in(self):
        self.cookies = self.request("get", self.front).cookies.get_dict()
        response = self.submit(self.front, username="root", password=PASSWORD)
        assert response.status_code == 302, f"logging in gave {response.status_code}"
        self.cookies |= response.cookies.get_dict()

    def submit(self, path, **fields):
        return self.request("post", path, data=fields, headers={"X-CSRFToken": self.cookies["csrftoken"]})

    def add(self, writer, name):
        return self.submit("/admin/auth/group/add/", name=name, permissions=[1, 2, 3])

    def saved(self, db):
        whole = """(SELECT count(*) FROM auth_group_permissions WHERE group_id = it.id) = 3
            AND (SELECT count(*) FROM django_admin_log WHERE object_id = it.id) = 1"""
        return names(db, "auth_group", "name", whole)


class Wagtail(Django):
    """What `wagtail start` makes. An operation publishes a page in the writer's section, in several transactions."""

    start_project, settings = ["wagtail", "start"], "project.settings.dev"
    # After the root, a page that the project deletes, and its home page.
    FIRST_SECTION = 4

    def filling(self):
        section = "HomePage.objects.get(slug='home').add_child(instance=HomePage(title=f'section {it}'))"
        return f"{super().filling()}\nfor it in range({MOST_WRITERS}): {section}"

    def add(self, writer, name):
        more = {"action-publish": "yes", "comments-TOTAL_FORMS": 0, "comments-INITIAL_FORMS": 0}
        path = f"/admin/pages/add/home/homepage/{self.FIRST_SECTION + writer}/"
        return self.submit(path, title=name, slug=name, **more)

    def saved(self, db):
        return names(db, "wagtailcore_page", "title", "live AND live_revision_id IS NOT NULL")


class Redmine(Site):
    """Debian's, under Puma. An operation reports an issue, with a watcher."""

    file, front, success = "redmine.sqlite3", "/issues.json?limit=1", 201
    HOME, KEY = Path("/usr/share/redmine"), "0" * 40
    FILLING = f"""
        ActiveRecord::MigrationContext.new(Rails.root.join("db/migrate"), ActiveRecord::SchemaMigration).migrate
        ActiveRecord::Base.descendants.each(&:reset_column_information)
        Redmine::DefaultData::Loader.load("en")
        Setting.rest_api_enabled, Setting.notified_events = "1", []
        admin = User.find_by!(login: "admin")
        admin.update!(must_change_passwd: false)
        Token.create!(user: admin, action: "api").update_column(:value, "{KEY}")
        Member.create!(project: Project.create!(name: "Shop", identifier: "shop"), user: admin, roles: [Role.givable.first])
    """

    def environment(self, folder):
        return {"RAILS_ENV": "production", "DATABASE_URL": f"sqlite3:{folder / self.file}?timeout=5000"}

    def make(self, folder):
        output("ruby", self.HOME / "bin/rails", "runner", self.FILLING, env=os.environ | self.environment(folder))

    def serve(self, place, folder, address, writers):
        # This release of the sqlite3 gem stops every thread while one waits for a lock, so each writer is a process.
        command = ["puma", "--preload", f"--workers={writers}", "--threads=1:1", f"--bind=tcp://{address}"]
        return place.start([*command, f"--dir={self.HOME}"], folder, self.environment(folder))

    def log_in(self):
        pass

    def add(self, writer, name):
        issue = {"project_id": "shop", "subject": name, "watcher_user_ids": [1]}
        return self.request("post", f"/issues.json?key={self.KEY}", json={"issue": issue})

    def saved(self, db):
        return names(db, "issues", "subject", "root_id = id AND id IN (SELECT watchable_id FROM watchers)")


def names(db, table, name, is_whole):
    """What the writers added. One that is half saved has a name that nobody was told of."""
    query = f"SELECT iif({is_whole}, '', 'half of ') || {name} FROM {table} AS it WHERE {name} LIKE 'new-%'"
    return [name for (name,) in db.execute(query)]


PROGRAMS = {
    "django": Django(),
    "django-immediate": Django("IMMEDIATE"),
    "django-retry": Django("IMMEDIATE", retries=True),
    "wagtail": Wagtail("IMMEDIATE"),
    "wagtail-retry": Wagtail("IMMEDIATE", retries=True),
    "redmine": Redmine(),
}
