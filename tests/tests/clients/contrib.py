"""What Django's own applications keep in memory does not outlast a lost attempt."""

import multiprocessing
import unittest

import django
from django.conf import settings
from django.core.management import call_command
from django.db import OperationalError, models, transaction
from django.http import HttpResponse
from django.test import Client, override_settings
from django.urls import path

import pagefold

settings.configure(
    ALLOWED_HOSTS=["*"],
    DATABASES={"default": {"ENGINE": "pagefold.django", "NAME": "site", "OPTIONS": {"timeout": 60}}},
    INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes", "django.contrib.sessions"],
    MIDDLEWARE=["django.contrib.sessions.middleware.SessionMiddleware", "django.contrib.auth.middleware.AuthenticationMiddleware"],
    PASSWORD_HASHERS=["django.contrib.auth.hashers.MD5PasswordHasher"],
    ROOT_URLCONF=__name__,
    SECRET_KEY="for a test",
)
django.setup()

from django.contrib import auth
from django.contrib.auth.models import Permission, User
from django.contrib.contenttypes.models import ContentType

urlpatterns = []


def run_as_rival(sql):
    pagefold.connect("site", isolation_level=None, timeout=60).executescript(sql)


another_server = multiprocessing.get_context("fork").Pool(1)
call_command("migrate", verbosity=0)


class Case(unittest.TestCase):
    def setUp(self):
        User.objects.all().delete()
        self.client, self.attempts = Client(), 0
        self.client.force_login(User.objects.create(username="ann", is_staff=True))

    def overtake(self, sql="UPDATE auth_user SET is_staff = 0"):
        self.attempts += 1
        if self.attempts == 1:
            another_server.apply(run_as_rival, [sql])

    def serve(self, view):
        urlpatterns[:] = [path("", lambda request: HttpResponse(str(view(request))))]
        return self.client.post("/").content.decode()


class RequestUser(Case):
    def lose_once(self, work):
        self.serve(pagefold.retry(transaction.atomic(lambda request: (work(request), self.overtake()))))
        self.assertEqual(self.attempts, 2)

    def test_a_repeat_does_not_save_the_lost_attempts_user_over_the_winners(self):
        def work(request):
            request.user.first_name += "Ann"
            request.user.save()

        self.lose_once(work)
        self.assertEqual(User.objects.values_list("first_name", "is_staff").get(), ("Ann", False))

    def test_one_that_changes_the_password_stays_logged_in(self):
        def work(request):
            request.user.set_password("new")
            request.user.save()
            auth.update_session_auth_hash(request, request.user)

        for engine in "db", "cache", "cached_db", "signed_cookies":
            with override_settings(SESSION_ENGINE=f"django.contrib.sessions.backends.{engine}"):
                self.setUp()
                self.lose_once(work)
                self.assertEqual(self.serve(lambda request: (request.user.check_password("new"), request.user.is_staff)), "(True, False)")

    def test_one_that_logs_in_or_out_begins_as_the_same_user(self):
        def log_out(request):
            seen.append(request.user.username)
            auth.logout(request)

        def log_in(request):
            seen.append(request.user.username)
            auth.login(request, User.objects.get())

        for work, before, after in (log_out, "ann", ""), (log_in, "", "ann"):
            seen, self.attempts = [], 0
            User.objects.update(is_staff=True)
            self.lose_once(work)
            self.assertEqual((seen, self.serve(lambda request: request.user.username)), ([before] * 2, after))

    def test_a_logout_that_a_value_of_the_session_calls_for_is_repeated(self):
        def work(request):
            if request.user.is_authenticated and request.session.get("is_idle"):
                auth.logout(request)

        self.serve(lambda request: request.session.update({"is_idle": True}))
        self.lose_once(work)
        self.assertEqual(self.serve(lambda request: request.user.username), "")

    def test_logouts_that_all_lose_leave_the_session_its_time_limit(self):
        @pagefold.retry
        @transaction.atomic
        def view(request):
            self.attempts += 1
            if request.user.is_authenticated and self.attempts <= 2:
                another_server.apply(run_as_rival, ["UPDATE auth_user SET is_staff = NOT is_staff"])
                auth.logout(request)
            User.objects.update(first_name="Ann")

        self.serve(lambda request: request.session.set_expiry(60))
        self.serve(view)
        self.assertEqual(self.serve(lambda request: (request.user.username, request.session.get_expiry_age())), "('ann', 60)")

    def test_a_right_that_came_with_a_new_key_is_not_saved_under_the_old(self):
        def work(request):
            if request.user.is_authenticated and not request.session.get("sudo"):
                request.session.cycle_key()
                request.session["sudo"] = True

        cookie = self.client.cookies["sessionid"].value
        self.lose_once(work)
        self.client.cookies["sessionid"] = cookie
        self.assertEqual(self.serve(lambda request: request.session.get("sudo")), "None")

    def test_a_value_that_was_fetched_before_is_still_the_sessions(self):
        def view(request):
            cart = request.session["cart"]

            def work():
                request.user.is_authenticated and request.session.cycle_key()
                self.overtake()
                request.user.save()
                cart.clear()

            pagefold.retry(transaction.atomic(work))()

        self.serve(lambda request: request.session.update({"cart": ["seat"]}))
        self.serve(view)
        self.assertEqual((self.serve(lambda request: request.session["cart"]), self.attempts), ("[]", 2))

    def test_a_user_that_was_loaded_before_keeps_what_it_was_given(self):
        def view(request):
            request.user.first_name = "Ann"
            pagefold.retry(transaction.atomic(lambda: (auth.get_user(request), request.user.save(), self.overtake())))()

        self.serve(view)
        self.assertEqual((User.objects.get().first_name, self.attempts), ("Ann", 2))


class ContentTypes(Case):
    def test_a_type_that_a_lost_attempt_has_made_is_forgotten(self):
        @transaction.atomic
        def work(*_):
            Permission.objects.create(codename=name, content_type=ContentType.objects.get_for_model(model))
            self.overtake(f"INSERT INTO django_content_type VALUES (NULL, 'rival', '{name}'); UPDATE auth_user SET is_staff = 0")

        def request():
            with override_settings(MIDDLEWARE=["pagefold.django.middleware.RetryMiddleware"]):
                self.client = Client()
                self.serve(view)

        view = transaction.atomic(lambda *_: (User.objects.get(), work()))
        by_hand = lambda: (self.assertRaises(OperationalError, view), view())
        for name, run in ("order", request), ("refund", pagefold.retry(view)), ("gift", by_hand):
            self.setUp()
            model = type(name, (models.Model,), {"__module__": __name__, "Meta": type("Meta", (), {"app_label": "shop"})})
            run()
            self.assertEqual((Permission.objects.get(codename=name).content_type.app_label, self.attempts), ("shop", 2))


with another_server:
    unittest.main()
