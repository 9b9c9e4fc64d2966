DATABASES = {
    "default": {"ENGINE": "pagefold.django", "NAME": "django_default"},
    "other": {"ENGINE": "pagefold.django", "NAME": "django_other"},
}
SECRET_KEY = "for tests"
PASSWORD_HASHERS = ["django.contrib.auth.hashers.MD5PasswordHasher"]
DEFAULT_AUTO_FIELD = "django.db.models.AutoField"
USE_TZ = False
