import os

names = {alias: f"{os.environ['APPLICATION']}_{alias}" for alias in ("default", "other")}
DATABASES = {
    alias: {"ENGINE": os.environ["ENGINE"], "NAME": name, "TEST": {"NAME": f"test_{name}"}}
    for alias, name in names.items()
}
for database in DATABASES.values():
    database["OPTIONS"] = {"ids": "exact"} if "pagefold" in database["ENGINE"] else {}
SECRET_KEY = "for tests"
PASSWORD_HASHERS = ["django.contrib.auth.hashers.MD5PasswordHasher"]
DEFAULT_AUTO_FIELD = "django.db.models.AutoField"
USE_TZ = False
