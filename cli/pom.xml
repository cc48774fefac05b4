<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.driftwood</groupId>
    <artifactId>driftwood</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>driftwood-cli</artifactId>

  <dependencies>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-testing</artifactId></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-tooling</artifactId></dependency>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-lab</artifactId></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
    <!-- For backups to another S3 store. Its blocking client is enough. -->
    <dependency>
      <groupId>software.amazon.awssdk</groupId><artifactId>s3</artifactId><version>2.59.7</version>
      <exclusions><exclusion><groupId>software.amazon.awssdk</groupId><artifactId>netty-nio-client</artifactId></exclusion></exclusions>
    </dependency>
    <dependency><groupId>software.amazon.awssdk</groupId><artifactId>apache5-client</artifactId><version>2.59.7</version></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId></dependency>
    <dependency><groupId>org.awaitility</groupId><artifactId>awaitility</artifactId></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- The launcher copies these jars into the build folder. -->
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals><goal>build-classpath</goal></goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputFile>${project.build.directory}/classpath</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
