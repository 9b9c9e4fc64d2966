"""A Django project as `startproject` makes it, and a browser for it."""

import django
from django.conf import settings
from django.db import connections
from django.test import Client

from common import DATABASE

PASSWORD = "correct horse battery"
urlpatterns = []


def start(applications=(), **more):
    own = ["admin", "auth", "contenttypes", "sessions", "messages", "staticfiles"]
    processors = [
        "django.template.context_processors.request",
        "django.contrib.auth.context_processors.auth",
        "django.contrib.messages.context_processors.messages",
    ]
    settings.configure(
        ALLOWED_HOSTS=["*"],
        DATABASES={"default": {"ENGINE": "django.db.backends.sqlite3", "NAME": DATABASE}},
        DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
        EMAIL_BACKEND="django.core.mail.backends.dummy.EmailBackend",
        INSTALLED_APPS=[*applications, *(f"django.contrib.{name}" for name in own)],
        MIDDLEWARE=[
            "django.contrib.sessions.middleware.SessionMiddleware",
            "django.contrib.auth.middleware.AuthenticationMiddleware",
            "django.contrib.messages.middleware.MessageMiddleware",
        ],
        PASSWORD_HASHERS=["django.contrib.auth.hashers.MD5PasswordHasher"],
        ROOT_URLCONF=__name__,
        SECRET_KEY="for a benchmark",
        STATIC_URL="/static/",
        TEMPLATES=[
            {
                "BACKEND": "django.template.backends.django.DjangoTemplates",
                "APP_DIRS": True,
                "OPTIONS": {"context_processors": processors},
            }
        ],
        **more,
    )
    django.setup()


class Browser(Client):
    def submit(self, path, fields=None, status=302):
        """Posts a form, which must be accepted. Each request has a connection of its own, as by default."""
        response = self.post(path, fields)
        connections.close_all()
        assert response.status_code == status, f"{path} gave {response.status_code}"
        return response
